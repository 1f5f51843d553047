// Draws a job's stages from top to bottom, with each channel's type on its edge.

import { createSvgElement } from "./elements.js";

const BOX_WIDTH = 176;
const BOX_HEIGHT = 44;
const COLUMN_WIDTH = 204;
const ROW_HEIGHT = 138;
const LABEL_HEIGHT = 60;
const GROUP_COLOR_COUNT = 6;

/** Returns each stage's row: the length of the longest path from a source. */
function assignRows(job) {
  const rows = new Map();
  for (const stage of job.stages) {
    const inputs = job.channels.filter((channel) => channel.to === stage.name);
    rows.set(stage.name, Math.max(0, ...inputs.map((channel) => rows.get(channel.from) + 1)));
  }
  return rows;
}

/** Gives every channel a column of its own in each row that it crosses, so no labels overlap. */
function computeLayout(job) {
  const rows = assignRows(job);
  const rowCount = Math.max(...rows.values()) + 1;
  const boxes = new Map();
  const lanes = new Map(job.channels.map((channel) => [channel, []]));
  const getColumn = (channel) => lanes.get(channel).at(-1) ?? boxes.get(channel.from).center;
  let columnCount = 0;
  for (let row = 0; row < rowCount; row++) {
    const stageCells = job.stages
      .filter((stage) => rows.get(stage.name) === row)
      .map((stage) => ({
        stage,
        inputs: job.channels.filter((channel) => channel.to === stage.name),
      }));
    const crossingCells = job.channels
      .filter((channel) => rows.get(channel.from) < row && row < rows.get(channel.to))
      .map((channel) => ({ inputs: [channel] }));
    const getMeanColumn = ({ inputs }) =>
      inputs.reduce((sum, channel) => sum + getColumn(channel) / inputs.length, 0);
    const cells = [...stageCells, ...crossingCells].sort(
      (a, b) => getMeanColumn(a) - getMeanColumn(b),
    );
    let column = 0;
    for (const { stage, inputs } of cells) {
      const span = Math.max(1, inputs.length);
      inputs.sort((a, b) => getColumn(a) - getColumn(b));
      inputs.forEach((channel, index) => lanes.get(channel).push(column + index));
      if (stage) {
        boxes.set(stage.name, { row, span, center: column + (span - 1) / 2 });
      }
      column += span;
    }
    columnCount = Math.max(columnCount, column);
  }
  return { boxes, lanes, rowCount, columnCount };
}

export function getColorClass(group) {
  return `color-${group % GROUP_COLOR_COUNT}`;
}

function getX(column) {
  return (column + 0.5) * COLUMN_WIDTH;
}

function drawChannel(channel, source, lane) {
  let x = getX(source.center);
  let y = source.row * ROW_HEIGHT;
  let path = `M${x},${y + BOX_HEIGHT}`;
  for (const column of lane) {
    const [startY, endY] = [y + BOX_HEIGHT, y + ROW_HEIGHT - LABEL_HEIGHT];
    path += `V${startY}C${x},${startY + 12} ${getX(column)},${endY - 12} ${getX(column)},${endY}`;
    x = getX(column);
    y += ROW_HEIGHT;
  }
  const lines = [channel.elementType, channel.ordering, channel.delivery];
  return createSvgElement(
    "g",
    { class: `channel ${channel.delivery} ${channel.fused ? "fused" : "remote"}` },
    createSvgElement("title", {}, `${channel.name} pays ${channel.cost}`),
    createSvgElement("path", { class: "line", d: `${path}v6M${x},${y - 12}v6` }),
    createSvgElement("path", { class: "arrow", d: `M${x},${y}l-5,-8h10z` }),
    lines.map((line, index) => createSvgElement("text", { x, y: y - 42 + 13 * index }, line)),
  );
}

function drawStage(stage, box, isBottleneck) {
  const width = BOX_WIDTH + (box.span - 1) * COLUMN_WIDTH;
  const [x, y] = [getX(box.center), box.row * ROW_HEIGHT];
  const cornerRadius = ["source", "sink"].includes(stage.kind) ? BOX_HEIGHT / 2 : 6;
  return createSvgElement(
    "g",
    { class: `stage ${getColorClass(stage.group)} ${isBottleneck ? "bottleneck" : ""}` },
    createSvgElement("rect", { x: x - width / 2, y, width, height: BOX_HEIGHT, rx: cornerRadius }),
    createSvgElement("text", { class: "name", x, y: y + 19 }, stage.name),
    createSvgElement(
      "text",
      { x, y: y + 35 },
      `×${stage.partitionCount} · ${isBottleneck ? "bottleneck" : stage.kind}`,
    ),
  );
}

export function drawGraph(job) {
  const { boxes, lanes, rowCount, columnCount } = computeLayout(job);
  const width = columnCount * COLUMN_WIDTH;
  const height = (rowCount - 1) * ROW_HEIGHT + BOX_HEIGHT + 4;
  return createSvgElement(
    "svg",
    {
      viewBox: `0 -2 ${width} ${height}`,
      width,
      role: "img",
      "aria-label": `Graph of job ${job.name}`,
    },
    job.channels.map((channel) =>
      drawChannel(channel, boxes.get(channel.from), lanes.get(channel)),
    ),
    job.stages.map((stage) =>
      drawStage(stage, boxes.get(stage.name), stage.name === job.bottleneck?.stage),
    ),
  );
}
