"""The encoder's Triton kernels. None uses atomics, so each sum has one order, and a run's bits repeat.

Matrices are contiguous, with one row for each token. Token `i` belongs to the text with the rows from `starts[i]` up to
`ends[i]`. The number of rows is a multiple of every block size. Triton compiles the upper-case parameters in.
"""

# mypy: ignore-errors
# ruff: noqa: N803

import triton
import triton.language as tl

from expunge.models.transformer.kernels import attention, optimizer

LOG2_E = tl.constexpr(attention.LOG2_E)
MEAN_DECAY, SQUARE_DECAY = tl.constexpr(optimizer.MEAN_DECAY), tl.constexpr(optimizer.SQUARE_DECAY)
MIN_SQUARE, ADAPTER_STEP_FACTOR = tl.constexpr(optimizer.MIN_SQUARE), tl.constexpr(optimizer.ADAPTER_STEP_FACTOR)
ITERATION_COUNT = tl.constexpr(optimizer.ITERATION_COUNT)
LINEAR, CUBIC, QUINTIC = map(tl.constexpr, optimizer.ITERATION_COEFFICIENTS)
# Muon's iterations would amplify the rounding of TF32. A GPU takes minutes to compile "ieee", and the interpreter has
# no "bf16x3".
_PRECISION = tl.constexpr("ieee" if triton.knobs.runtime.interpret else "bf16x3")


@triton.jit
def _compute_gelu_gate(values):
    """Return the normal distribution function, within 0.0002, and its derivative."""
    squares = values * values
    gate = tl.fdiv(1.0, 1 + tl.exp2(values * (-2.3022082 - 0.10294324 * squares)))
    return gate, gate * (1 - gate) * (1.5957691 + 0.21406445 * squares)


@triton.jit
def normalize_rows(
    inputs,
    stream,
    norm,
    standardized,
    factors,
    signs,
    projections,
    EPSILON: tl.constexpr,
    WIDTH: tl.constexpr,
    PADDED_WIDTH: tl.constexpr,
    RANK: tl.constexpr,
    ROWS: tl.constexpr,
):
    """Normalize `inputs + stream` into `stream`, and project the result for the next matrix's adapter."""
    rows, columns = tl.program_id(0) * ROWS + tl.arange(0, ROWS)[:, None], tl.arange(0, PADDED_WIDTH)[None, :]
    indexes, mask = rows * WIDTH + columns, columns < WIDTH
    values = tl.load(inputs + indexes, mask, 0).to(tl.float32) + tl.load(stream + indexes, mask, 0).to(tl.float32)
    values = tl.where(mask, values - tl.sum(values, 1, keep_dims=True) / WIDTH, 0)
    factor = tl.rsqrt(tl.sum(values * values, 1, keep_dims=True) / WIDTH + EPSILON)
    values *= factor
    tl.store(factors + rows, factor)
    tl.store(standardized + indexes, values, mask)
    values = values * tl.load(norm + columns, mask, 0) + tl.load(norm + WIDTH + columns, mask, 0)
    tl.store(stream + indexes, values, mask)
    terms = tl.reshape(values * tl.load(signs + columns, mask, 0), (ROWS, PADDED_WIDTH // RANK, RANK))
    tl.store(projections + rows * RANK + tl.arange(0, RANK)[None, :], tl.sum(terms, 1))


@triton.jit
def differentiate_normalization(
    gradients, stream, norm, standardized, factors, WIDTH: tl.constexpr, PADDED_WIDTH: tl.constexpr, ROWS: tl.constexpr
):
    """The gradient of the outputs is `gradients + stream`. That of the inputs replaces `stream`."""
    rows, columns = tl.program_id(0) * ROWS + tl.arange(0, ROWS)[:, None], tl.arange(0, PADDED_WIDTH)[None, :]
    indexes, mask = rows * WIDTH + columns, columns < WIDTH
    values = tl.load(gradients + indexes, mask, 0).to(tl.float32) + tl.load(stream + indexes, mask, 0).to(tl.float32)
    values *= tl.load(norm + columns, mask, 0)
    saved = tl.load(standardized + indexes, mask, 0).to(tl.float32)
    mean, slope = tl.sum(values, 1, keep_dims=True) / WIDTH, tl.sum(values * saved, 1, keep_dims=True) / WIDTH
    tl.store(stream + indexes, (values - mean - saved * slope) * tl.load(factors + rows), mask)


@triton.jit
def project_rows(
    inputs,
    outputs,
    signs,
    projections,
    APPLIES_GELU: tl.constexpr,
    WIDTH: tl.constexpr,
    RANK: tl.constexpr,
    COLUMNS: tl.constexpr,
    ROWS: tl.constexpr,
):
    """With APPLIES_GELU, write GELU of `inputs` to `outputs`, and project that. COLUMNS is a multiple of RANK."""
    rows = tl.program_id(0) * ROWS + tl.arange(0, ROWS)[:, None]
    total = tl.zeros((ROWS, COLUMNS), tl.float32)
    for start in tl.static_range(0, WIDTH, COLUMNS):
        columns = start + tl.arange(0, COLUMNS)[None, :]
        values = tl.load(inputs + rows * WIDTH + columns).to(tl.float32)
        if APPLIES_GELU:
            values *= _compute_gelu_gate(values)[0]
            tl.store(outputs + rows * WIDTH + columns, values)
        total += values * tl.load(signs + columns)
    total = tl.sum(tl.reshape(total, (ROWS, COLUMNS // RANK, RANK)), 1)
    tl.store(projections + rows * RANK + tl.arange(0, RANK)[None, :], total)


@triton.jit
def differentiate_adapter(
    gradients,
    gelu_inputs,
    projections,
    partial_sums,
    row_count,
    PARAMETER_COUNT: tl.constexpr,
    APPLIES_GELU: tl.constexpr,
    WIDTH: tl.constexpr,
    RANK: tl.constexpr,
    ROWS: tl.constexpr,
    COLUMNS: tl.constexpr,
):
    """Write one partial sum of the adapter's gradient for each index of the grid's second axis.

    With APPLIES_GELU, the gradients are first multiplied in place by the slope of GELU at `gelu_inputs`.
    """
    columns, ranks = tl.program_id(0) * COLUMNS + tl.arange(0, COLUMNS), tl.arange(0, RANK)
    total = tl.zeros((COLUMNS, RANK), tl.float32)
    for start in range(tl.program_id(1) * ROWS, row_count, tl.num_programs(1) * ROWS):
        rows = start + tl.arange(0, ROWS)[:, None]
        indexes = rows * WIDTH + columns[None, :]
        values = tl.load(gradients + indexes)
        if APPLIES_GELU:
            saved = tl.load(gelu_inputs + indexes).to(tl.float32)
            gate, density = _compute_gelu_gate(saved)
            values = (values.to(tl.float32) * (gate + saved * density)).to(values.dtype)
            tl.store(gradients + indexes, values)
        total = tl.dot(tl.trans(values), tl.load(projections + rows * RANK + ranks[None, :]), total)
    output = partial_sums + tl.program_id(1).to(tl.int64) * PARAMETER_COUNT
    tl.store(output + ranks[None, :] * WIDTH + columns[:, None], total)


@triton.jit
def compute_attention(
    qkv,
    starts,
    ends,
    outputs,
    log_sums,
    WIDTH: tl.constexpr,
    HEAD_SIZE: tl.constexpr,
    ROWS: tl.constexpr,
    KEYS: tl.constexpr,
):
    """Compute one head for ROWS tokens, which may be of several texts. `log_sums` has a row for each head."""
    head, first = tl.program_id(0), tl.program_id(1) * ROWS
    rows, columns = first + tl.arange(0, ROWS), head * HEAD_SIZE + tl.arange(0, HEAD_SIZE)[None, :]
    text_starts, text_ends = tl.load(starts + rows)[:, None], tl.load(ends + rows)[:, None]
    queries = tl.load(qkv + rows[:, None] * 3 * WIDTH + columns)
    maximum, total = tl.full((ROWS,), -1e20, tl.float32), tl.zeros((ROWS,), tl.float32)
    result = tl.zeros((ROWS, HEAD_SIZE), tl.float32)
    end = tl.load(ends + first + ROWS - 1)
    for start in range(tl.load(starts + first), end, KEYS):
        others = start + tl.arange(0, KEYS)
        source, mask = qkv + others[:, None] * 3 * WIDTH + columns, others[:, None] < end
        scores = tl.dot(queries, tl.trans(tl.load(source + WIDTH, mask, 0))) * (LOG2_E * HEAD_SIZE**-0.5)
        scores = tl.where((others[None, :] >= text_starts) & (others[None, :] < text_ends), scores, -1e30)
        new_maximum = tl.maximum(maximum, tl.max(scores, 1))
        powers, decay = tl.exp2(scores - new_maximum[:, None]), tl.exp2(maximum - new_maximum)
        total, maximum = total * decay + tl.sum(powers, 1), new_maximum
        result = tl.dot(powers.to(queries.dtype), tl.load(source + 2 * WIDTH, mask, 0), result * decay[:, None])
    tl.store(outputs + rows[:, None] * WIDTH + columns, result * (1 / total)[:, None])
    tl.store(log_sums + head * tl.num_programs(1) * ROWS + rows, maximum + tl.log2(total))


@triton.jit
def differentiate_queries(
    qkv,
    starts,
    ends,
    outputs,
    log_sums,
    gradients,
    means,
    qkv_gradients,
    WIDTH: tl.constexpr,
    HEAD_SIZE: tl.constexpr,
    ROWS: tl.constexpr,
    KEYS: tl.constexpr,
):
    """Also write `means`, each query's mean gradient of its probabilities, in the layout of `log_sums`."""
    head, first = tl.program_id(0), tl.program_id(1) * ROWS
    rows, columns = first + tl.arange(0, ROWS), head * HEAD_SIZE + tl.arange(0, HEAD_SIZE)[None, :]
    text_starts, text_ends = tl.load(starts + rows)[:, None], tl.load(ends + rows)[:, None]
    queries = tl.load(qkv + rows[:, None] * 3 * WIDTH + columns)
    gradient = tl.load(gradients + rows[:, None] * WIDTH + columns)
    mean = tl.sum(gradient.to(tl.float32) * tl.load(outputs + rows[:, None] * WIDTH + columns).to(tl.float32), 1)
    tl.store(means + head * tl.num_programs(1) * ROWS + rows, mean)
    log_sum = tl.load(log_sums + head * tl.num_programs(1) * ROWS + rows)[:, None]
    result = tl.zeros((ROWS, HEAD_SIZE), tl.float32)
    end = tl.load(ends + first + ROWS - 1)
    for start in range(tl.load(starts + first), end, KEYS):
        others = start + tl.arange(0, KEYS)
        source, mask = qkv + others[:, None] * 3 * WIDTH + columns, others[:, None] < end
        keys, values = tl.load(source + WIDTH, mask, 0), tl.load(source + 2 * WIDTH, mask, 0)
        powers = tl.exp2(tl.dot(queries, tl.trans(keys)) * (LOG2_E * HEAD_SIZE**-0.5) - log_sum)
        powers = tl.where((others[None, :] >= text_starts) & (others[None, :] < text_ends), powers, 0)
        slopes = powers * (tl.dot(gradient, tl.trans(values)) - mean[:, None])
        result = tl.dot(slopes.to(keys.dtype), keys, result)
    tl.store(qkv_gradients + rows[:, None] * 3 * WIDTH + columns, result * HEAD_SIZE**-0.5)


@triton.jit
def differentiate_keys(
    qkv,
    starts,
    ends,
    log_sums,
    gradients,
    means,
    qkv_gradients,
    WIDTH: tl.constexpr,
    HEAD_SIZE: tl.constexpr,
    ROWS: tl.constexpr,
    KEYS: tl.constexpr,
):
    """Write the gradients of ROWS keys and values, from blocks of KEYS queries."""
    head, first = tl.program_id(0), tl.program_id(1) * ROWS
    rows, columns = first + tl.arange(0, ROWS), head * HEAD_SIZE + tl.arange(0, HEAD_SIZE)[None, :]
    text_starts, text_ends = tl.load(starts + rows)[:, None], tl.load(ends + rows)[:, None]
    indexes = rows[:, None] * 3 * WIDTH + columns
    keys, values = tl.load(qkv + WIDTH + indexes), tl.load(qkv + 2 * WIDTH + indexes)
    key_result, value_result = tl.zeros((ROWS, HEAD_SIZE), tl.float32), tl.zeros((ROWS, HEAD_SIZE), tl.float32)
    end, head_offset = tl.load(ends + first + ROWS - 1), head * tl.num_programs(1) * ROWS
    for start in range(tl.load(starts + first), end, KEYS):
        others = start + tl.arange(0, KEYS)
        queries = tl.load(qkv + others[:, None] * 3 * WIDTH + columns, others[:, None] < end, 0)
        gradient = tl.load(gradients + others[:, None] * WIDTH + columns, others[:, None] < end, 0)
        log_sum = tl.load(log_sums + head_offset + others, others < end, 0)[None, :]
        mean = tl.load(means + head_offset + others, others < end, 0)[None, :]
        powers = tl.exp2(tl.dot(keys, tl.trans(queries)) * (LOG2_E * HEAD_SIZE**-0.5) - log_sum)
        powers = tl.where((others[None, :] >= text_starts) & (others[None, :] < text_ends), powers, 0)
        value_result = tl.dot(powers.to(keys.dtype), gradient, value_result)
        slopes = powers * (tl.dot(values, tl.trans(gradient)) - mean)
        key_result = tl.dot(slopes.to(keys.dtype), queries, key_result)
    tl.store(qkv_gradients + WIDTH + indexes, key_result * HEAD_SIZE**-0.5)
    tl.store(qkv_gradients + 2 * WIDTH + indexes, value_result)


@triton.jit
def differentiate_loss(
    stream,
    text_count,
    offsets,
    text_rows,
    head,
    pooled,
    errors,
    gradients,
    WIDTH: tl.constexpr,
    HEAD_WIDTH: tl.constexpr,
    PADDED_WIDTH: tl.constexpr,
    LABEL_COUNT: tl.constexpr,
    ROWS: tl.constexpr,
):
    """Write each text's head inputs, its logits' gradients and its tokens' gradients.

    A row of `text_rows` holds a text's features, targets and loss weights.
    """
    columns = tl.arange(0, PADDED_WIDTH)
    for text in range(tl.program_id(0), tl.load(text_count), tl.num_programs(0)):
        first, end = tl.load(offsets + text), tl.load(offsets + text + 1)
        total = tl.zeros((ROWS, PADDED_WIDTH), tl.float32)
        for start in range(first, end, ROWS):
            rows = start + tl.arange(0, ROWS)[:, None]
            total += tl.load(stream + rows * WIDTH + columns[None, :], (rows < end) & (columns[None, :] < WIDTH), 0)
        row = text_rows + text * (HEAD_WIDTH - WIDTH + 2 * LABEL_COUNT) - WIDTH
        inputs = tl.sum(total, 0) / (end - first) + tl.load(
            row + columns, (columns >= WIDTH) & (columns < HEAD_WIDTH), 0
        )
        tl.store(pooled + text * HEAD_WIDTH + columns, inputs, columns < HEAD_WIDTH)
        gradient = tl.zeros((PADDED_WIDTH,), tl.float32)
        for label in range(LABEL_COUNT):
            weights = tl.load(head + label * HEAD_WIDTH + columns, columns < HEAD_WIDTH, 0)
            probability = 1 / (1 + tl.exp(-tl.sum(inputs * weights, 0)))
            error = (probability - tl.load(row + HEAD_WIDTH + label)) * tl.load(row + HEAD_WIDTH + LABEL_COUNT + label)
            tl.store(errors + text * LABEL_COUNT + label, error)
            gradient += weights * (error / (end - first))
        for start in range(first, end, ROWS):
            rows = start + tl.arange(0, ROWS)[:, None]
            mask = (rows < end) & (columns[None, :] < WIDTH)
            tl.store(gradients + rows * WIDTH + columns[None, :], gradient[None, :], mask)


@triton.jit
def differentiate_head(
    text_count, pooled, errors, output, HEAD_WIDTH: tl.constexpr, ROWS: tl.constexpr, COLUMNS: tl.constexpr
):
    label, columns = tl.program_id(1), tl.program_id(0) * COLUMNS + tl.arange(0, COLUMNS)
    total, end = tl.zeros((ROWS, COLUMNS), tl.float32), tl.load(text_count)
    for start in range(0, end, ROWS):
        rows = start + tl.arange(0, ROWS)[:, None]
        error = tl.load(errors + rows * tl.num_programs(1) + label, rows < end, 0)
        total += error * tl.load(pooled + rows * HEAD_WIDTH + columns[None, :], rows < end, 0)
    tl.store(output + label * HEAD_WIDTH + columns, tl.sum(total, 0))


@triton.jit
def sum_gradients(
    parameters,
    means,
    head_squares,
    partial_sums,
    directions,
    step_size,
    HEAD_OFFSET: tl.constexpr,
    PARAMETER_COUNT: tl.constexpr,
    PART_COUNT: tl.constexpr,
    COLUMNS: tl.constexpr,
):
    """Update the means and the head, and write the Nesterov momentum to `directions`."""
    indexes = tl.program_id(0) * COLUMNS + tl.arange(0, COLUMNS)
    mask, gradient = indexes < PARAMETER_COUNT, tl.zeros((COLUMNS,), tl.float32)
    for part in range(PART_COUNT):
        gradient += tl.load(partial_sums + part * PARAMETER_COUNT + indexes, mask, 0)
    mean = (tl.load(means + indexes, mask, 0) - gradient) * MEAN_DECAY + gradient
    tl.store(means + indexes, mean, mask)
    tl.store(directions + indexes, (mean - gradient) * MEAN_DECAY + gradient, mask)
    mask &= indexes >= HEAD_OFFSET
    square = gradient * gradient + MIN_SQUARE
    square = (tl.load(head_squares + indexes - HEAD_OFFSET, mask, 0) - square) * SQUARE_DECAY + square
    tl.store(head_squares + indexes - HEAD_OFFSET, square, mask)
    update = tl.load(step_size) * mean * tl.rsqrt(square)
    tl.store(parameters + indexes, tl.load(parameters + indexes, mask, 0) - update, mask)


@triton.jit
def _multiply_precisely(left, right):
    return tl.dot(left, right, input_precision=_PRECISION)


@triton.jit
def update_adapters(parameters, directions, offsets, step_size, RANK: tl.constexpr, COLUMNS: tl.constexpr):
    """Apply `optimizer.update_adapter` to the adapter from `offsets[i]` up to `offsets[i + 1]`, for each `i`."""
    offset = tl.multiple_of(tl.load(offsets + tl.program_id(0)), 64)
    width, ranks = tl.multiple_of((tl.load(offsets + tl.program_id(0) + 1) - offset) // RANK, 64), tl.arange(0, RANK)
    indexes = offset + ranks[:, None] * width + tl.arange(0, COLUMNS)[None, :]
    identity, gram = (ranks[:, None] == ranks[None, :]).to(tl.float32), tl.zeros((RANK, RANK), tl.float32)
    for start in range(0, width, COLUMNS):
        block = tl.load(directions + indexes + start)
        gram += _multiply_precisely(block, tl.trans(block))
    trace = tl.sum(gram * identity) + MIN_SQUARE
    gram /= trace
    transform = identity * (-tl.load(step_size) * ADAPTER_STEP_FACTOR * tl.sqrt(width / trace))
    for _ in range(ITERATION_COUNT):
        factor = LINEAR * identity + CUBIC * gram + QUINTIC * _multiply_precisely(gram, gram)
        transform = _multiply_precisely(factor, transform)
        gram = _multiply_precisely(_multiply_precisely(factor, gram), factor)
    for start in range(0, width, COLUMNS):
        update = _multiply_precisely(transform, tl.load(directions + indexes + start))
        tl.store(parameters + indexes + start, tl.load(parameters + indexes + start) + update)


@triton.jit
def fold_matrices(
    pretrained,
    signs,
    adapters,
    outputs,
    LAYER_STRIDE: tl.constexpr,
    DEPTH: tl.constexpr,
    WIDTH: tl.constexpr,
    RANK: tl.constexpr,
    ROWS: tl.constexpr,
    COLUMNS: tl.constexpr,
):
    """Fold the matrix of one kind in each layer. Row DEPTH of `pretrained` and `outputs` holds the biases."""
    layer, rows = tl.program_id(2), tl.program_id(1) * ROWS + tl.arange(0, ROWS)[:, None]
    columns = tl.program_id(0) * COLUMNS + tl.arange(0, COLUMNS)[None, :]
    adapter = tl.load(adapters + layer * LAYER_STRIDE + rows % RANK * WIDTH + columns)
    indexes = (layer * (DEPTH + 1) + rows) * WIDTH + columns
    sign = tl.load(signs + layer * DEPTH + rows, rows < DEPTH, 0)
    tl.store(outputs + indexes, tl.load(pretrained + indexes, rows <= DEPTH, 0) + sign * adapter, rows <= DEPTH)
