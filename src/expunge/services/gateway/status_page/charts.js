// Line charts of the activity samples.

import { formatTime } from "./format.js";

const MARGIN = { top: 14, right: 2, bottom: 16, left: 2 };
// A longer interval between two samples means that the gateway reached no leader, and breaks the line.
const MAX_GAP_SECONDS = 3;

function createSvgElement(tagName, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.textContent = text;
  return element;
}

// Returns the smallest of 1, 2 and 5 times a power of ten that is at least `value`.
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 5, 10].map((factor) => factor * power).find((bound) => bound >= value);
}

// Draws `field` of `period.samples`. The axis reaches at least `minAxisValue`, and `limit` is a labeled line,
// with a value for each sample.
export function drawChart(svg, period, { field, formatValue, minAxisValue, limit }) {
  const { width, height } = svg.getBoundingClientRect();
  const [left, right, top, bottom] = [MARGIN.left, width - MARGIN.right, MARGIN.top, height - MARGIN.bottom];
  const maxValue = Math.max(0, ...period.samples.map((sample) => sample[field]));
  const axisValue = maxValue > minAxisValue ? roundUp(maxValue) : minAxisValue;
  const getX = (time) => left + ((right - left) * (time - period.startTime)) / (period.endTime - period.startTime);
  const getY = (value) => bottom - ((bottom - top) * value) / axisValue;
  const createLine = (y, className) => createSvgElement("line", { x1: left, x2: right, y1: y, y2: y, class: className });
  const createLabel = (x, y, text) => createSvgElement("text", { x, y, "text-anchor": x > left ? "end" : "start" }, text);

  function createPath(getValue, className) {
    const commands = period.samples.map((sample, index) => {
      const isContinued = index > 0 && sample.unix_time - period.samples[index - 1].unix_time <= MAX_GAP_SECONDS;
      const point = `${getX(sample.unix_time).toFixed(1)} ${getY(getValue(sample)).toFixed(1)}`;
      return isContinued ? `L${point}` : `M${point}h0`;
    });
    return createSvgElement("path", { d: commands.join(""), class: className });
  }

  svg.replaceChildren(
    createLine(top, "axis"),
    createLine(bottom, "axis"),
    createLabel(left, top - 4, formatValue(axisValue)),
    createLabel(left, height - 2, formatTime(period.startTime)),
    createLabel(right, height - 2, `${formatTime(period.endTime)} UTC`),
    ...(limit ? [createPath(limit.getValue, "limit"), createLabel(right, top - 4, `- - ${limit.label}`)] : []),
    createPath((sample) => sample[field], "series"),
  );
}
