
// Builds the page from its JSON content. Strings only ever become text nodes.

const POLL_INTERVAL_MILLIS = 1000;
const POLL_TIMEOUT_MILLIS = 3000;
let plottedLayout = '';

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

function setRunColor(element, run) {
  element.style.setProperty('--run', `var(${getRunColorName(run)})`);
  return element;
}

const createBadge = value => createElement('span', `badge ${value}`, value.replaceAll('_', ' '));
const createList = items => createElement('ul', '', ...items.map(item => createElement('li', '', item)));
const fillSection = (id, ...children) => document.getElementById(id).replaceChildren(...children);

function renderHeader(page) {
  const state = page.live ? page.runs[0].state : '';
  document.body.dataset.state = state;
  document.title = `${state && `${state.toUpperCase()}: `}${page.scenario} - Marisol Rail testbed`;
  const badges = page.settings.map(setting =>
    createElement('span', setting === 'simulated' ? 'badge simulated' : 'badge', setting));
  fillSection('header',
    createElement('div', 'settings', createElement('strong', '', page.scenario), ...badges),
    createElement('p', 'muted description', page.description),
    createElement('h1', '', ...(state ? [createElement('strong', '', state)] : []), page.headline));
}

function createPromiseBadge({name, results}, runIndex) {
  const {status, summary} = results[runIndex];
  const badge = createElement('span', `badge ${status}`, `${name}: ${status.replaceAll('_', ' ')}`);
  badge.title = summary;
  return badge;
}

/** Returns a paragraph for each reason why unmet promises do not fail the run. */
function describeWaivers(promises, runIndex) {
  const getWaiver = promise => promise.results[runIndex].waiver;
  return [...new Set(promises.map(getWaiver))].filter(Boolean).map(waiver => {
    const names = promises.filter(promise => getWaiver(promise) === waiver).map(promise => promise.name);
    return createElement('p', 'muted waiver', `Not required of this run: ${names.join(', ')}. The exit status ignores ${names.length > 1 ? 'them' : 'it'} because ${waiver}.`);
  });
}

function createExplanation(lines, isOpen) {
  const details = createElement('details', 'explanation', createElement('summary', '', 'Why'), createList(lines));
  details.open = isOpen;
  return details;
}

function createCard(run, runIndex, page) {
  const figures = run.figures.map(({label, value}) =>
    createElement('div', '', createElement('dt', 'muted', label), createElement('dd', '', value)));
  const card = createElement('section', 'panel card',
    createElement('header', '', createElement('h3', '', run.label), createBadge(run.state)),
    createElement('p', 'muted', run.description),
    createElement('p', 'muted overrides', run.overrides.join(', ')),
    createElement('dl', '', ...figures),
    createElement('div', 'statuses', ...page.promises.map(promise => createPromiseBadge(promise, runIndex))));
  card.append(...describeWaivers(page.promises, runIndex));
  if (run.problems.length > 0) card.append(createList(run.problems));
  card.append(...run.warnings.map(warning => createElement('p', 'warning', `Warning: ${warning}`)));
  if (run.explanation.length > 0) card.append(createExplanation(run.explanation, page.runs.length <= 2));
  return setRunColor(card, run);
}

/** Updates the plots in place unless their series changed, so that the cursor stays. */
function renderCharts({timelines, runs}) {
  const {charts} = timelines;
  const layout = JSON.stringify(charts.map(chart => [chart.title, chart.series.map(series => series.label)]));
  if (layout === plottedLayout) {
    plots.forEach((plot, index) => updatePlot(plot, timelines, charts[index]));
    return;
  }
  plottedLayout = layout;
  plots.forEach(destroyPlot);
  const containers = charts.map(() => createElement('div'));
  fillSection('charts', ...charts.map((chart, index) =>
    createElement('section', 'panel chart',
      createElement('h3', '', chart.title), createElement('p', 'muted', chart.note), containers[index])));
  plots = charts.map((chart, index) => createPlot(containers[index], timelines, chart, runs, index === 0));
}

const createRow = (tag, cells) => createElement('tr', '', ...cells.map(cell => createElement(tag, '', cell)));
const createPanel = (className, rows) => createElement('div', 'panel scroll', createElement('table', className, ...rows));

function renderRanking({ranking, runs}) {
  const rows = ranking.map(({run_index: runIndex, cells}) =>
    (runIndex < 0 ? createRow('th', cells) : setRunColor(createRow('td', cells), runs[runIndex])));
  if (rows.length > 0) fillSection('ranking', createPanel('figures ranking', rows));
}

function renderBandTable({timelines, runs}) {
  const rows = numberBands(timelines.bands).map(band => createRow('td', [
    `${band.number}`,
    band.action ? 'action' : 'fault',
    band.label,
    band.run_indexes.length === runs.length ? 'all' : band.run_indexes.map(index => runs[index].label).join(', '),
    `${band.start.toFixed(1)} s`,
    band.end === Infinity ? 'not ended' : `${band.end.toFixed(1)} s`,
  ]));
  const headings = createRow('th', ['number', 'kind', 'event', 'runs', 'start', 'end']);
  fillSection('bands', ...(rows.length === 0 ? []
    : [createElement('h2', '', 'Faults and actions'), createPanel('figures bands', [headings, ...rows])]));
}

function createTable(className, title, runs, rows) {
  const headings = runs.map(run => setRunColor(createElement('th', 'run', run.label), run));
  
  return createPanel(className,
    [createElement('tr', '', createElement('th', '', title), ...headings), ...rows.map(cells => createRow('td', cells))]);
}

function createPromiseCell({status, summary, examples, waiver}) {
  const cell = createElement('div', '', createBadge(status), createElement('p', 'muted', summary));
  if (waiver) cell.append(createElement('p', 'muted waiver', `Not required: ${waiver}.`));
  if (examples.length > 0) {
    cell.append(createElement('details', 'muted', createElement('summary', '', 'Examples'), createList(examples)));
  }
  return cell;
}

function renderResults({runs, promises, tables}) {
  document.body.classList.toggle('many-runs', runs.length > 2);
  document.body.style.setProperty('--run-count', runs.length);
  const promiseRows = promises.map(promise => [
    createElement('div', '', createElement('h3', '', promise.name), createElement('p', 'muted', promise.statement)),
    ...promise.results.map(createPromiseCell),
  ]);
  fillSection('promises', createElement('h2', '', 'Promises'), createTable('figures promises', '', runs, promiseRows));
  const detailTables = tables.map(table =>
    createTable('figures', table.title, runs, table.rows.map(row => [row.label, ...row.cells])));
  fillSection('details', createElement('h2', '', 'Details'), createElement('div', 'tables', ...detailTables));
}

async function pollPage(previous) {
  let page;
  try {
    const response = await fetch('data.json', {cache: 'no-store', signal: AbortSignal.timeout(POLL_TIMEOUT_MILLIS)});
    page = await response.json();
  } catch {
    const runs = previous.runs.map(run => ({...run, state: 'unknown'}));
    page = {...previous, runs, headline: 'marisol up does not answer. These are its last figures.'};
  }
  renderPage(page);
}

function renderPage(page) {
  renderHeader(page);
  renderRanking(page);
  if (page.panel) renderPanel(page.panel);
  fillSection('cards', ...page.runs.map((run, index) => createCard(run, index, page)));
  renderCharts(page);
  renderBandTable(page);
  if (page.live) {
    setTimeout(pollPage, POLL_INTERVAL_MILLIS, page);
  } else {
    renderResults(page);
  }
}

/** A canvas keeps the colors with which it was drawn, and paper is light whatever the screen is. */
function setPrinting(isPrinting) {
  document.documentElement.classList.toggle('printing', isPrinting);
  redrawPlots();
}

addEventListener('beforeprint', () => {
  document.querySelectorAll('details').forEach(details => { details.open = true; });
  setPrinting(true);
});
addEventListener('afterprint', () => setPrinting(false));
matchMedia('(prefers-color-scheme: dark)').addEventListener('change', redrawPlots);
renderPage(JSON.parse(document.getElementById('page').textContent));
