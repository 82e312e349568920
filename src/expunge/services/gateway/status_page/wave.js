// The progress of the running wave, and its estimated end.

import { formatCount, formatDuration, formatTime, getElement } from "./format.js";

function describeEstimate(seconds, unixTime) {
  if (seconds === null) return "No estimate, because no trainer is up.";
  if (seconds < 1) return "Retraining is about to end.";
  return `Retraining ends in about ${formatDuration(Math.round(seconds))}, at ${formatTime(unixTime + seconds)} UTC.`;
}

export function showWave(status, unixTime) {
  const wave = status.wave;
  getElement("wave").hidden = !wave;
  if (!wave) return;
  const total = formatCount(wave.id_count);
  getElement("acknowledged").value = wave.acknowledged_id_count / wave.id_count;
  getElement("acknowledged-text").textContent = `${formatCount(wave.acknowledged_id_count)} of ${total} ids acknowledged`;
  getElement("retrained").value = wave.retrained_id_count / wave.id_count;
  getElement("retrained-text").textContent = `About ${formatCount(wave.retrained_id_count)} of ${total} ids removed by retraining`;
  getElement("estimate-text").textContent = describeEstimate(status.estimated_recovery_seconds, unixTime);
}
