// The grid of shards, its legend, and the details of the selected shard.

import { createElement, formatCount, formatDuration, getElement } from "./format.js";

const CATEGORY_LABELS = {
  voting: "Voting, idle",
  pending: "Voting, erasure queued",
  replacing: "Voting, retraining",
  retraining: "Not voting, training",
  dropped: "Not voting, waiting",
  failed: "Job or audit failed",
  empty: "Empty",
};
const DROP_REASONS = {
  erasure: "it was dropped for an erasure, and is not yet retrained",
  first_training: "it has not yet been trained",
  failed_audit: "its model failed an audit, and is not yet retrained",
  no_model: "it has no valid model",
};
const MAX_LABELED_SHARD_COUNT = 64;
const MAX_SPACED_SHARD_COUNT = 512;
const MIN_COLUMN_COUNT = 8;

function getCategory(shard) {
  if (shard.error || shard.has_failed_audit) return "failed";
  if (shard.state === "voting" && shard.job === "train") return "replacing";
  if (shard.state === "voting") return shard.queued_erasures ? "pending" : "voting";
  if (shard.state === "dropped") return shard.job === "train" ? "retraining" : "dropped";
  return "empty";
}

function describeVote(shard) {
  if (shard.state === "empty") return "It does not vote because it has no records.";
  if (shard.state === "dropped") return `It does not vote because ${DROP_REASONS[shard.drop_reason] ?? DROP_REASONS.no_model}.`;
  if (!shard.queued_erasures) return "";
  return `It has ${formatCount(shard.queued_erasures)} queued erasure(s), and votes until it is retrained or dropped for them.`;
}

function describeJob(shard) {
  if (shard.job) return `Its ${shard.job} job ${shard.job_seconds ? `has run for ${formatDuration(shard.job_seconds)}` : "is running"}.`;
  if (shard.queue_position) return `It is number ${formatCount(shard.queue_position)} in the queue for a trainer.`;
  return shard.state === "dropped" ? "It waits for a trainer." : "";
}

function describeShard(shard) {
  const audit = shard.last_audit_at && `${shard.has_failed_audit ? "FAILED" : "passed"} at ${shard.last_audit_at}`;
  const sentences = [
    `Shard ${shard.index}: ${shard.drop_reason === "first_training" ? "new" : shard.state}.`,
    describeVote(shard),
    describeJob(shard),
    shard.error && `Its last job failed: ${shard.error}`,
  ];
  const facts = [
    `${formatCount(shard.record_count)} records in ${shard.slice_count} slices`,
    shard.model_digest && `model ${shard.model_digest.slice(0, 12)}`,
    audit && `audit ${audit}`,
  ];
  return `${sentences.filter(Boolean).join(" ")}\n${facts.filter(Boolean).join(" · ")}`;
}

export class ShardGrid {
  #grid = getElement("shards");
  // A selection is pinned while this field holds its index. Otherwise the selection follows the pointer.
  #indexField = getElement("shard-index");
  #shards = [];
  #columnCount = MIN_COLUMN_COUNT;
  #selectedIndex = null;

  constructor() {
    this.#grid.addEventListener("pointerover", ({ target }) => {
      if (target.dataset.index && !this.#indexField.value) this.#selectShard(Number(target.dataset.index));
    });
    this.#grid.addEventListener("click", ({ target }) => {
      if (target.dataset.index) this.#pinShard(target.dataset.index === this.#indexField.value ? "" : target.dataset.index);
    });
    this.#grid.addEventListener("keydown", (event) => {
      if (event.key === "Escape") this.#pinShard("");
      const step = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -this.#columnCount, ArrowDown: this.#columnCount }[event.key];
      if (!step) return;
      event.preventDefault();
      const index = this.#selectedIndex === null ? 0 : this.#selectedIndex + step;
      if (index in this.#shards) this.#pinShard(String(index));
    });
    this.#indexField.addEventListener("input", () => this.#pinShard(this.#indexField.value.trim()));
    window.addEventListener("hashchange", () => this.#pinShardFromUrl());
  }

  showShards(shards) {
    this.#shards = shards;
    if (shards.length !== this.#grid.children.length) {
      this.#createCells(shards.length);
      this.#pinShardFromUrl();
    }
    const counts = Object.fromEntries(Object.keys(CATEGORY_LABELS).map((category) => [category, 0]));
    for (const shard of shards) {
      counts[getCategory(shard)] += 1;
      this.#updateCell(shard.index);
    }
    const items = Object.entries(CATEGORY_LABELS).map(([category, label]) =>
      createElement("li", `${label} ${formatCount(counts[category])}`, category),
    );
    getElement("legend").replaceChildren(...items);
  }

  #createCells(shardCount) {
    // A power of two that makes the grid two to eight times as wide as high.
    this.#columnCount = Math.max(MIN_COLUMN_COUNT, 2 ** Math.ceil(Math.log2(2 * shardCount) / 2));
    this.#selectedIndex = null;
    this.#grid.style.gridTemplateColumns = `repeat(${this.#columnCount}, 1fr)`;
    this.#grid.classList.toggle("dense", shardCount > MAX_SPACED_SHARD_COUNT);
    const cells = Array.from({ length: shardCount }, (_, index) => {
      const cell = createElement("div", shardCount <= MAX_LABELED_SHARD_COUNT ? index : "");
      cell.dataset.index = index;
      return cell;
    });
    this.#grid.replaceChildren(...cells);
  }

  #pinShardFromUrl() {
    this.#pinShard(new URLSearchParams(location.hash.slice(1)).get("shard") ?? "");
  }

  // Pins the shard whose index is `text`. An empty `text` clears the selection.
  #pinShard(text) {
    const index = /^\d+$/.test(text) && Number(text) in this.#shards ? Number(text) : null;
    this.#indexField.value = text;
    this.#selectShard(index);
    if (text && index === null) getElement("shard-details").textContent = `Enter a shard index from 0 to ${this.#shards.length - 1}.`;
    // Only a valid index reaches the URL, never other text, which could be a user id.
    history.replaceState(null, "", index === null ? location.pathname : `#shard=${index}`);
  }

  #selectShard(index) {
    const previousIndex = this.#selectedIndex;
    this.#selectedIndex = index;
    if (previousIndex !== null) this.#updateCell(previousIndex);
    if (index !== null) this.#updateCell(index);
    else getElement("shard-details").textContent = "Point at a shard for its details, or click it to keep it selected.";
  }

  #updateCell(index) {
    const [cell, shard, isSelected] = [this.#grid.children[index], this.#shards[index], index === this.#selectedIndex];
    const className = getCategory(shard) + (isSelected ? " selected" : "");
    if (cell.className !== className) cell.className = className;
    if (!isSelected) return;
    const [details, text] = [getElement("shard-details"), describeShard(shard)];
    if (details.textContent !== text) details.textContent = text;
  }
}
