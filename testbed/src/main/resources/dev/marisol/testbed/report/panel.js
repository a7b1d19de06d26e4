
// The forms of the live page. Each sends the request that the command of the same name sends.

/** For each fault type, the initial target and the initial values of its other keys. */
const FAULT_FORMS = {
  slowdown: {target: 'store', duration: '5s', factor: '5'},
  restart: {target: 'cache-0', duration: '5s'},
  flush: {target: 'cache'},
  pause: {target: 'store-0-leader', duration: '5s'},
  partition: {target: 'store-0-leader', duration: '5s'},
  delay: {target: 'store', duration: '5s', latency: '300ms'},
  packet_loss: {target: 'store', duration: '5s', share: '0.2'},
  error: {target: 'store', duration: '5s', share: '0.5'},
  slow_disk: {target: 'store', duration: '5s', latency: '50ms'},
  cpu_limit: {target: 'booking', duration: '5s', cpu: '0.1'},
  drain: {target: 'booking-0', duration: '5s'},
  kill: {target: 'cache-0'},
};
const LOAD_PRESETS = ['0', '50%', '100%', '200%'];
const CONTROL_SETS = ['off', 'industry', 'on'];
const TOKEN_KEY = 'marisol-token';
let latestPanel;

/** Moves the token from the URL to this tab's storage, so that a copied URL does not carry it. */
function readToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get('token');
  if (token) {
    sessionStorage.setItem(TOKEN_KEY, token);
    history.replaceState(null, '', location.pathname);
  }
  return sessionStorage.getItem(TOKEN_KEY);
}

function showOutcome(text, className) {
  Object.assign(document.getElementById('outcome'), {textContent: text, className});
}

async function sendRequest(type, fields) {
  showOutcome('Working...', 'muted');
  try {
    const response = await fetch(`control/${encodeURIComponent(readToken())}`, {
      method: 'POST',
      body: JSON.stringify({'@type': type, ...fields, expiryNanos: latestPanel.expiry_nanos}),
    });
    const text = response.status === 404
      ? 'The token is not that of this chain. Open the address that marisol status prints.'
      : await response.text();
    showOutcome(text, response.ok ? '' : 'error');
  } catch {
    showOutcome('marisol up does not answer.', 'error');
  }
}

function createField(name, control) {
  control.name = name;
  return createElement('label', '', createElement('span', 'muted', name), control);
}

const createInput = (name, value, properties) =>
  createField(name, Object.assign(createElement('input'), {value, required: true}, properties));
const createSelect = (name, values) =>
  createField(name, createElement('select', '', ...values.map(value => new Option(value))));
const createButton = (label, properties) => Object.assign(createElement('button', '', label), properties);

/** Returns a form that passes its values, with that of the pressed button, to onSubmit. */
function createForm(id, title, onSubmit, ...children) {
  const form = createElement('form', '',
    createElement('h3', '', title, createElement('span', 'muted state')), createElement('div', 'fields', ...children));
  form.id = id;
  // The first click of a double click has already sent the request.
  form.addEventListener('click', event => {
    if (event.detail > 1 && event.target.type === 'submit') event.preventDefault();
  });
  form.addEventListener('submit', event => {
    event.preventDefault();
    onSubmit(Object.fromEntries(new FormData(form, event.submitter)));
  });
  return form;
}

function createLoadForm(panel) {
  return createForm('load', 'Load', ({rate, preset}) => sendRequest('SetLoad', {rate: preset ?? rate}),
    createInput('rate', Math.round(panel.load_rate || panel.scenario_rate)), createButton('Set'),
    ...LOAD_PRESETS.map(value => createButton(value, {name: 'preset', value, formNoValidate: true})));
}

function createFaultForm(panel) {
  const type = createSelect('type', Object.keys(FAULT_FORMS));
  const keys = createElement('div', 'keys');
  const targets = createElement('datalist', '', ...panel.targets.map(name => new Option(name)));
  targets.id = 'targets';
  const showKeys = () => {
    keys.replaceChildren(...Object.entries(FAULT_FORMS[type.control.value]).map(([key, value]) => createInput(key, value)));
    keys.querySelector('[name=target]').setAttribute('list', targets.id);
  };
  type.addEventListener('change', showKeys);
  showKeys();
  return createForm('fault', 'Fault',
    values => sendRequest('InjectFault', {keys: {...values, target: `[${values.target}]`}, waitsForRemoval: false}),
    type, keys, targets, createButton('Inject'));
}

function createControlsForm() {
  return createForm('controls', 'Controls', values => sendRequest('SetControls', values),
    ...CONTROL_SETS.map(value => createButton(value, {name: 'controls', value})));
}

function createScaleForm(panel) {
  const tier = createSelect('tier', Object.keys(panel.node_counts_by_tier));
  const count = createInput('count', '', {type: 'number', min: 1});
  const showCount = () => { count.control.value = latestPanel.node_counts_by_tier[tier.control.value]; };
  tier.addEventListener('change', showCount);
  showCount();
  return createForm('scale', 'Scale', values => sendRequest('ScaleTier', {...values, count: Number(values.count)}),
    tier, count, createButton('Scale'));
}

/** Builds the forms once, so that an update never discards what the user is typing. */
function renderPanel(panel) {
  latestPanel = panel;
  if (!readToken()) {
    fillSection('panel', createElement('p', 'muted',
      'This view is read-only. To set the load, inject faults, switch the controls or scale, open the address that marisol status prints.'));
    return;
  }
  if (!document.getElementById('outcome')) {
    const outcome = Object.assign(createElement('p'), {id: 'outcome', role: 'status'});
    fillSection('panel', createElement('div', 'panel forms',
      createLoadForm(panel), createControlsForm(), createFaultForm(panel), createScaleForm(panel), outcome));
  }
  const showState = (id, text) => { document.querySelector(`#${id} .state`).textContent = text; };
  showState('load', `${formatCount(panel.load_rate)} of the scenario's ${formatCount(Math.round(panel.scenario_rate))} requests/s; it books real seats`);
  showState('controls', panel.controls);
  showState('scale', Object.entries(panel.node_counts_by_tier).map(([tier, count]) => `${count} ${tier}`).join(', '));
  document.querySelectorAll('#controls button').forEach(button => {
    button.ariaPressed = String(button.value === panel.controls);
  });
}
