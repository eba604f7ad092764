// One request: where its time went, who it waited for, and the evidence for each link.
import {ask, download} from './api.js';
import {button, card, chip, el, fact, fill, meter, set, slot, table} from './dom.js';
import {count, counted, day, duration, instant, percent} from './format.js';
import {doing, holderDoing, holderRole, kindClass, kindLabel, lockName, threadName, tierBar, tierLabel} from './owners.js';
import {currentRoute, remember} from './route.js';
import {finalChip} from './verdict.js';
import {Waterfall} from './waterfall.js';

const MOST_BLAMED = 12;

/** @param {Graph} request */
function heading(request) {
  const {latency_ns: latency, hops} = request;
  const tiers = Object.entries(request.tiers).sort((a, b) => b[1] - a[1]);
  const chips = el(
      'div.chips', finalChip(request.final),
      request.complete ? chip('plain', 'Complete') :
                         chip('warn', 'Incomplete', 'A part is missing or was still running.'),
      chip('plain', counted(hops.length, 'hop')), chip('plain', counted(request.events, 'event')),
      el('span.muted', `${day(request.start_ns)} ${instant(request.start_ns)} UTC`),
      el('code.muted', request.id));
  const trace = button(
      'Download for Perfetto',
      () => download(`requests/${request.id}/trace`, `${request.id}.json`)
                .catch(error => fill(trace, error.message)));
  return el(
      'section.card',
      el('h1', `A request to ${hops[0].tier} on ${hops[0].host} took ${duration(latency)}`),
      el('div.bar', chips, trace), tierBar(request, latency),
      el('div.keys',
         tiers.map(([tier, ns]) => tierLabel(tier, ` ${duration(ns)}, ${percent(ns / latency)}`))));
}

/**
 * The waiter, and beside it the holder.
 * @param {Step} step
 */
function parties(step) {
  const {holder} = step;
  const state = lockName(step) ? `waiting on lock ${lockName(step)}` : doing(step);
  const place = step.peer ? `${step.host} and ${step.peer}` : `${step.tier} on ${step.host}`;
  return el(
      'div.parties',
      fact(
          holder ? 'Waiter' : 'Spent by', threadName(step) || step.tier,
          [el('div', place), `${duration(step.ns)} ${state}`]),
      holder && fact(holderRole(step), threadName(holder) || 'not known', [
        el('div', holder.pid && `process ${holder.pid} `, `on ${holder.host}`), holderDoing(holder)
      ]));
}

/**
 * What the kernel recorded that ties the holder to the waiter.
 * @param {Step} step
 */
function wake(step) {
  if (!step.holder || !step.holder_evidence) return null;
  const waiter = threadName(step) || 'The waiter';
  const holder = threadName(step.holder);
  const text = {
    release: `${waiter} was asleep on the futex at ${step.lock} when ${holder} released it with ` +
        'a wake on that same address. The time since the release before is that thread\'s.',
    wake: `${holder} woke ${waiter}, itself or through threads that slept in the same queue. ` +
        'The scheduler names the waker of each wake.',
    switch: `${waiter} was ready to run, and the scheduler's switches show ${holder} on that CPU.`,
    arrival: `There was no wake. The bytes had arrived, and ${holder} was busy with other work.`,
    unreleased: 'The record ends before this hop does, so no wake may have ended the wait. ' +
        `If none did, ${holder} is only the last thread known to have taken the lock.`,
  }[step.holder_evidence];
  return el('p.evidence', 'How the holder is known: ', text);
}

/** @type {(range: ByteRange) => string} */
const bytes = ({position, bytes}) =>
    `bytes ${count(position)} to ${count((position + Math.max(bytes, 1) - 1) % 2 ** 32)}`;

/** @type {(request: Graph, hop: Hop) => HTMLElement} */
function evidence(request, hop) {
  const caller = hop.parent === null ? null : request.hops[hop.parent];
  const call = caller?.calls[hop.call ?? 0];
  const connection =
      `connection ${hop.link.connection}` + (hop.client ? ` (${hop.client} → ${hop.server})` : '');
  const mark = hop.evidence === 'proven' ?
      chip('good', 'proven', 'The kernel\'s record forces this link.') :
      chip('warn', 'inferred', 'A rule chose this link from several that were possible.');
  const text = caller && call ?
      `${caller.host} wrote ${bytes(call)} of ${connection}, and ${hop.host} read ${
          bytes(hop.link)}.` +
          (call.answered ? '' : ' The caller got no reply.') :
      `${hop.host} read ${bytes(hop.link)} of ${
          connection}. No traced request wrote them, so the request starts here.`;
  return el('p.evidence', `How the request reached ${hop.host}: `, mark, ' ', text);
}

/** @param {Graph} request */
function blame({blame, latency_ns: latency}) {
  const rest = blame.slice(MOST_BLAMED);
  const rows = table(blame.slice(0, MOST_BLAMED), {
    '>Time': row => duration(row.ns),
    'Share': row => [meter(row.ns / latency, kindClass(row.kind)), ' ', percent(row.ns / latency)],
    'Kind': row => kindLabel(row.kind),
    'Tier': row => row.tier,
    'Host': row => row.host,
    'Thread': threadName,
    'Lock or peer': row => lockName(row) || row.peer,
    'Holder': row =>
        row.holder && [threadName(row.holder), ' ', el('span.muted', holderDoing(row.holder))],
  });
  const others =
      `and ${count(rest.length)} more, ${duration(d3.sum(rest.map(row => row.ns)))} in all`;
  return card('Blame', rows, rest.length > 0 && el('p.muted', others));
}

/**
 * The step that the address names, or else the longest, preferably of the kind that it names.
 * @param {Graph} request
 */
function firstStep({path, latency_ns: latency}) {
  const {step, kind} = currentRoute();
  if (path[Number(step) - 1]) return Number(step) - 1;
  return d3.scan(path.map(one => -one.ns - (one.kind === kind ? latency : 0))) ?? -1;
}

/**
 * The waterfall, and the details of the step that is chosen in it.
 * @param {Graph} request
 */
function path(request) {
  const details = el('div.details');
  const steps = request.path;
  /** @type {(text: string, step: number) => HTMLElement} */
  const move = (text, step) => set(
      button(text, () => {
        choose({hop: steps[step].hop, step});
        [...details.querySelectorAll('button')].find(same => same.textContent === text)?.focus();
      }), {disabled: !steps[step]});
  /** @param {import('./waterfall.js').Choice} choice */
  function choose(choice) {
    const {hop, step} = choice;
    remember({step: step < 0 ? '' : String(step + 1)});
    waterfall.show(choice);
    const title = step < 0 ? 'This hop delayed nothing' :
                             `Step ${step + 1} of ${steps.length} on the critical path`;
    fill(
        details,
        el('div.bar', el('h2', title),
           step >= 0 && el('div.actions', move('← Earlier', step - 1), move('Later →', step + 1))),
        step >= 0 && parties(steps[step]), step >= 0 && wake(steps[step]),
        evidence(request, request.hops[hop]));
  }
  const waterfall = new Waterfall(request, choose);
  const step = firstStep(request);
  choose({hop: steps[step]?.hop ?? 0, step});

  const kinds = [...new Set(steps.map(({kind}) => kind))];
  const note =
      'Solid bars are the critical path. Callees are placed within their calls, not by their clocks.';
  return el(
      'section.card', details, waterfall.element,
      el('div.bar', el('div.keys', kinds.map(kindLabel)), el('span.muted', note)));
}

/**
 * @param {import('./route.js').Route} route
 * @returns {import('./main.js').View}
 */
export function requestView(route) {
  const {element, show} = slot(
      el('div.view'),
      (/** @type {Graph} */ request) => [heading(request), path(request), blame(request)]);
  /** @param {AbortSignal} signal */
  async function refresh(signal) {
    /** @type {Graph} */
    const request = await ask(`requests/${encodeURIComponent(route.request ?? '')}`, {}, signal);
    show(request);
    return !request.final;
  }
  return {title: 'Request', element, refresh};
}
