"""Recognizes the total row that a spreadsheet appends to a table of records."""

import re

import pyarrow as pa
import pyarrow.compute as pc

from expunge.data.kernels.columns import is_string_column

TOTAL_REASON = "the row looks like a spreadsheet's total; delete it"
TOTAL_LABEL = re.compile(
    r"\W*(?:(?:grand |sub-?|sous-)?tota(?:l|ls|le|al|lt|ux)|count|sum|(?:gesamt|zwischen)?summe|(?:ins)?gesamt"
    r"|(?:gesamt)?ergebnis|anzahl|somme|somma|soma|summ?a|eindtotaal|aantal|i alt|yhteensä|razem|celkem|spolu|összesen"
    r"|ukupno|(?:genel )?toplam|jumlah|tổng|σύνολο|итого?|всего|разом|общий итог|المجموع|الإجمالي|סה\"כ|कुल|รวม"
    r"|[合总總総小][计計]|합계|총계)(?:[ :].*)?\W*",
    re.IGNORECASE,
)


def ends_with_total(table: pa.Table) -> bool:
    """Recognize "Total,,1", which is otherwise valid if the labels sum to 0 or 1. A real user has other rows."""
    if not (len(table) and is_string_column(table["text"]) and is_string_column(table["user_id"])):
        return False
    # The columns are not validated yet, so they may hold invalid UTF-8.
    user_ids, last_row = table["user_id"].cast(pa.large_binary()), table[-1:]
    return (
        last_row["text"].cast(pa.large_binary())[0].as_py() == b""
        and TOTAL_LABEL.fullmatch((user_ids[-1].as_py() or b"").decode(errors="replace")) is not None
        and pc.index(user_ids, user_ids[-1]).as_py() == len(table) - 1
    )
