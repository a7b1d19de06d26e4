'use strict';

// Draws the charts of a page with uPlot, on one shared time axis.

const LINE_STYLES = [{name: 'solid', dash: []}, {name: 'dashed', dash: [5, 4]}, {name: 'dotted', dash: [2, 3]}];
const AXIS_FONT = '12px system-ui, sans-serif';
const compactFormat = new Intl.NumberFormat('en', {notation: 'compact', maximumSignificantDigits: 3});
const fullFormat = new Intl.NumberFormat('en', {maximumFractionDigits: 1});

/** The latency of a percentile that falls on a request without an answer, as in result.json. */
const NO_ANSWER_MILLIS = 1e300;

function formatMillis(value) {
  if (value >= NO_ANSWER_MILLIS) return 'no answer';
  return value >= 1000 ? `${fullFormat.format(value / 1000)} s` : `${compactFormat.format(value)} ms`;
}

const smallFormat = new Intl.NumberFormat('en', {maximumSignificantDigits: 2});
const formatCount = value => (value < 1 ? smallFormat : fullFormat).format(value);

/** The time range that the reader has zoomed to, or null. */
let zoomRange = null;
let plots = [];

/** Adds decimals where one would round a loss to 100% or a success to 0%. */
function formatPercent(value) {
  const isNearBound = Math.min(value, Math.abs(1 - value)) < 0.001;
  return `${Number((100 * value).toFixed(isNearBound ? 4 : 1))}%`;
}

// A logarithmic axis cannot show 0, so values under its floor are drawn at the floor.
const AXES = {
  percent: {formatTick: formatPercent, formatValue: formatPercent, getRange: () => [0, 1.02]},
  count: {
    formatTick: compactFormat.format,
    formatValue: formatCount,
    getRange: (plot, min, max) => [0, (max || 4) * 1.08],
  },
  log_count: createLogAxis(1, compactFormat.format, formatCount),
  log_millis: createLogAxis(0.1, formatMillis, formatMillis),
};

function createLogAxis(floor, formatTick, formatValue) {
  const roundToPower = (value, round) => 10 ** round(Math.log10(Math.max(floor, value)));
  const getRange = (plot, min, max) =>
    [roundToPower(min, Math.floor), roundToPower(Math.max(floor, max) * 1.01, Math.ceil)];
  return {floor, formatTick, formatValue, getRange};
}

function getColor(name) {
  return getComputedStyle(document.documentElement).getPropertyValue(name).trim();
}

const getRunColorName = run => `--run-${run.color_index}`;

/** Numbers the bands as the table of faults does. */
const numberBands = bands => bands.map((band, index) =>
  ({...band, number: index + 1, start: band.start_seconds, end: band.end_seconds ?? Infinity}));

/** Writes each band's label, or else its number, if it ends before the next band starts. */
function drawBandLabels(plot, bands, toPixel) {
  const {ctx, bbox} = plot;
  const gap = 3 * uPlot.pxRatio;
  const groups = [];
  for (const band of bands) {
    const group = groups.at(-1);
    if (group && toPixel(band.start) - toPixel(group[0].start) < gap) group.push(band);
    else groups.push([band]);
  }
  groups.forEach((group, index) => {
    const left = toPixel(group[0].start);
    const width = toPixel(groups[index + 1]?.[0].start ?? Infinity) - left - gap;
    const text = [
      group.map(band => `${band.number} ${band.label}`).join(', '),
      group.map(band => band.number).join(','),
    ].find(candidate => ctx.measureText(candidate).width <= width);
    ctx.fillStyle = getColor(group[0].action ? '--action' : '--band-edge');
    ctx.fillText(text ?? '', left, bbox.top - gap);
  });
}

function drawBands(plot, allBands, labelled) {
  const {ctx, bbox, scales} = plot;
  const ratio = uPlot.pxRatio;
  const toPixel = seconds => plot.valToPos(Math.min(Math.max(seconds, scales.x.min), scales.x.max), 'x', true);
  const bands = allBands.filter(band => band.end >= scales.x.min && band.start <= scales.x.max);
  ctx.save();
  for (const band of bands) {
    const left = toPixel(band.start);
    ctx.fillStyle = getColor(band.action ? '--action-band' : '--band');
    ctx.fillRect(left, bbox.top, toPixel(band.end) - left, bbox.height);
    ctx.fillStyle = getColor(band.action ? '--action' : '--band-edge');
    ctx.fillRect(left, bbox.top, ratio, bbox.height);
  }
  if (labelled) {
    ctx.font = `${12 * ratio}px system-ui, sans-serif`;
    ctx.textAlign = 'left';
    ctx.textBaseline = 'bottom';
    drawBandLabels(plot, bands, toPixel);
  }
  ctx.restore();
}

function describeSecond(second, bands) {
  const labels = bands.filter(band => band.start < second + 1 && band.end >= second).map(band => band.label);
  return [`${second} s`, ...new Set(labels)].join(', ');
}

/** Returns the height at which "no answer" is drawn: the power of ten above every answer, if it occurs. */
function findNoAnswerLevel(chart) {
  const values = chart.series.flatMap(series => series.values);
  if (!values.includes(NO_ANSWER_MILLIS)) return Infinity;
  const slowest = values.reduce((max, value) => (value < NO_ANSWER_MILLIS ? Math.max(max, value) : max), 100);
  return 10 ** Math.ceil(Math.log10(3 * slowest));
}

/** Returns uPlot's columns. A value describes a whole second and is drawn at its middle. */
function createColumns(timelines, chart) {
  const floor = AXES[chart.axis].floor ?? -Infinity;
  const ceiling = findNoAnswerLevel(chart);
  const times = Array.from({length: timelines.second_count}, (_, index) => timelines.first_second + index + 0.5);
  const toColumn = ({values}) =>
    times.map((_, index) => (values[index] == null ? null : Math.min(ceiling, Math.max(floor, values[index]))));
  return [times, ...chart.series.map(toColumn)];
}

function createPlot(container, timelines, chart, runs, leading) {
  const content = {chart, bands: numberBands(timelines.bands)};
  const axis = AXES[chart.axis];
  const axisStyle = {
    font: AXIS_FONT,
    stroke: () => getColor('--muted'),
    grid: {stroke: () => getColor('--rule'), width: 1},
    ticks: {show: false},
  };
  const keepPowersOfTen = (plot, ticks) =>
    ticks.map(tick => (Math.abs(Math.log10(tick) - Math.round(Math.log10(tick))) < 1e-9 ? tick : null));
  const logStyle = axis.floor ? {filter: keepPowersOfTen, grid: {...axisStyle.grid, filter: keepPowersOfTen}} : {};
  const formatTicks = format => (plot, ticks) => ticks.map(tick => (tick == null ? '' : format(tick)));
  const noAnswerLevel = findNoAnswerLevel(chart);
  const formatTick = tick => axis.formatTick(tick >= noAnswerLevel ? NO_ANSWER_MILLIS : tick);
  const getRange = (plot, min, max) =>
    [axis.getRange(plot, min, max)[0], max >= noAnswerLevel ? 1.5 * max : axis.getRange(plot, min, max)[1]];
  const height = leading ? 270 : 190;
  const plot = new uPlot({
    width: container.clientWidth,
    height,
    padding: [leading ? 20 : 10, 18, 0, 0],
    cursor: {y: false, sync: {key: 'time'}, drag: {setScale: false}},
    scales: {x: {time: false, range: (plot, min, max) => zoomRange ?? [Math.floor(min), Math.ceil(max)]}, y: {distr: axis.floor ? 3 : 1, range: getRange}},
    axes: [
      {...axisStyle, size: 28, space: 64, values: formatTicks(seconds => `${seconds} s`)},
      {...axisStyle, ...logStyle, size: noAnswerLevel < Infinity ? 78 : 58, values: formatTicks(formatTick)},
    ],
    series: [
      {label: ' ', value: (plot, value) => (value == null ? '' : describeSecond(Math.floor(value), content.bands))},
      ...chart.series.map((series, index) => ({
        label: series.label,
        stroke: () => getColor(getRunColorName(runs[series.run_index])),
        width: series.line_index > 0 ? 1.5 : 2,
        dash: LINE_STYLES[series.line_index].dash,
        points: {show: false},
        value: (plot, drawnValue, seriesIndex, second) =>
          (drawnValue == null ? '' : axis.formatValue(content.chart.series[index].values[second])),
      })),
    ],
    legend: {markers: {
      dash: (plot, index) => LINE_STYLES[chart.series[index - 1]?.line_index ?? 0].name,
      stroke: (plot, index) => `var(${getRunColorName(runs[chart.series[index - 1]?.run_index ?? 0])})`,
    }},
    hooks: {drawAxes: [plot => drawBands(plot, content.bands, leading)], setSelect: [zoomToSelection]},
  }, createColumns(timelines, chart), container);
  plot.content = content;
  plot.over.addEventListener('dblclick', () => setZoom(null));
  plot.resizeObserver = new ResizeObserver(() =>
    requestAnimationFrame(() => plot.setSize({width: container.clientWidth, height})));
  plot.resizeObserver.observe(container);
  return plot;
}

function zoomToSelection(plot) {
  const {left, width} = plot.select;
  if (width > 0) setZoom([Math.floor(plot.posToVal(left, 'x')), Math.ceil(plot.posToVal(left + width, 'x'))]);
}

function setZoom(range) {
  zoomRange = range;
  const notice = document.getElementById('zoom');
  notice.hidden = !range;
  notice.textContent = range ? `The charts show only ${range[0]} to ${range[1]} s. Double-click one to show all of the time.` : '';
  for (const plot of plots) {
    plot.setSelect({left: 0, width: 0}, false);
    plot.setData(plot.data);
  }
}

/** Draws at once, since printing does not wait for a queued draw. */
function redrawPlots() {
  plots.forEach(plot => plot.batch(() => plot.redraw(false)));
}

function updatePlot(plot, timelines, chart) {
  Object.assign(plot.content, {chart, bands: numberBands(timelines.bands)});
  plot.setData(createColumns(timelines, chart));
}

function destroyPlot(plot) {
  plot.resizeObserver.disconnect();
  plot.destroy();
}
