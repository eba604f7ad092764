// One request: where its time went, who it waited for, and the evidence for each link.
import {ask, download} from './api.js';
import {button, card, chip, el, fact, meter, set, table} from './dom.js';
import {count, counted, day, duration, instant, percent} from './format.js';
import {doubtChips, endingChip, originChip} from './marks.js';
import {doing, evidenceChip, holderDoing, holderRole, kindClass, kindLabel, lockName, threadName, tierBar, tierLabel, unitName} from './owners.js';
import {jobsCard, producerLine} from './queues.js';
import {currentRoute, remember} from './route.js';
import {slot} from './slot.js';
import {finalChip} from './verdict.js';
import {Waterfall} from './waterfall.js';

const MOST_BLAMED = 12;
/** @type {Record<Graph['certainty'], Parameters<typeof chip>>} */
const CERTAINTIES = {
  complete: ['plain', 'Complete', 'Recorded facts prove that these are all its hops.'],
  likely: ['plain', 'Likely', 'Its graph is partly inferred, and nothing contradicts it.'],
  doubtful: ['warn', 'Doubtful', 'Its graph may be wrong or partial.'],
};

/** @type {(request: Graph, save: () => void, failure: string) => HTMLElement} */
function heading(request, save, failure) {
  const {latency_ns: latency, hops} = request;
  const tiers = Object.entries(request.tiers).sort((a, b) => b[1] - a[1]);
  const chips = el(
      'div.chips', finalChip(request.final), originChip(request.origin),
      chip(...CERTAINTIES[request.certainty]), doubtChips(request.doubts), endingChip(hops[0]),
      chip('plain', counted(hops.length, 'hop')), chip('plain', counted(request.events, 'event')),
      el('span.muted', `${day(request.start_ns)} ${instant(request.start_ns)} UTC`),
      el('code.muted', request.id),
      request.trace_id && el('code.muted', `trace ${request.trace_id}`),
      request.request_id && el('code.muted', `id ${request.request_id}`),
      request.forwarded_for && el('code.muted', `for ${request.forwarded_for}`));
  return el(
      'section.card',
      el('h1',
         request.queue ? `A job of ${request.queue} at ` :
                         `A request ${request.endpoint ? `for ${request.endpoint} ` : ''}to `,
         `${hops[0].tier} on ${hops[0].host} took ${duration(latency)}`),
      producerLine(request),
      el('div.bar', chips, !globalThis.savedAnswers && button('Download for Perfetto', save)),
      failure && set(el('p.banner.bad', `The download failed: ${failure}`), {role: 'alert'}),
      tierBar(request, latency),
      el('div.keys',
         tiers.map(([tier, ns]) => tierLabel(tier, ` ${duration(ns)}, ${percent(ns / latency)}`))));
}

/** @type {(who: Process) => HTMLElement|null} */
const whereabouts = (who) => who.function ? el('div', 'in ', el('code', who.function)) : null;

/**
 * From the request's own wait to the work that it came down to, with what ties each to the next.
 * @param {Step} step
 */
function followed(step) {
  if (!step.behind?.length) return null;
  /** @param {Owner} wait */
  const line = (wait) =>
      [kindLabel(wait.kind), ' ', el('b', threadName(wait) || wait.tier),
       ` of ${wait.tier} on ${wait.host}, `,
       lockName(wait) ? `waiting on lock ${lockName(wait)}` : doing(wait)];
  const waits = step.behind.map(wait => {
    const {holder, edge} = wait;
    const who = holder ? `${holderRole(wait)} ${threadName(holder)}, which` : 'It';
    const how = edge === 'write' ? 'waited on a socket for bytes written by' :
                                   'slept until it was woken by';
    return el('li', line(wait), el('div.edge', evidenceChip(wait.evidence), ` ${who} ${how}:`));
  });
  return el('ol.followed', waits, el('li', line(step)));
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
          [
            el('div', place), el('div', unitName(step)), `${duration(step.ns)} ${state}`,
            whereabouts(step), !holder && el('div', step.reason)
          ]),
      holder && fact(holderRole(step), threadName(holder) || 'not known', [
        el('div', holder.pid && `process ${holder.pid} `, `on ${holder.host}`),
        el('div', unitName(holder)), holderDoing(holder), whereabouts(holder),
        el('div', step.reason)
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
  if (hop.parent === null && request.queue)
    return el('p.evidence', `${hop.host} took its message from ${request.queue}.`);
  const caller = hop.parent === null ? null : request.hops[hop.parent];
  const call = caller?.calls[hop.call ?? 0];
  const connection =
      `connection ${hop.link.connection}` + (hop.client ? ` (${hop.client} → ${hop.server})` : '');
  const text = caller && call ?
      `${caller.host} wrote ${bytes(call)} of ${connection}, and ${hop.host} read ${
          bytes(hop.link)}.` +
          (call.answered ? '' : ' The caller got no reply.') :
      `${hop.host} read ${bytes(hop.link)} of ${
          connection}. No traced request wrote them, so the request starts here.`;
  return el(
      'p.evidence', `How the request reached ${hop.host}: `, evidenceChip(hop.evidence), ' ', text);
}

/** @param {Graph} request */
function blame({blame, latency_ns: latency}) {
  const rest = blame.slice(MOST_BLAMED);
  const rows = table(blame.slice(0, MOST_BLAMED), {
    '>Time': row => duration(row.ns),
    'Kind': row => kindLabel(row.kind),
    'Host': row => [row.host, ' ', el('span.muted', row.unit)],
    'Holder': row =>
        row.holder && [threadName(row.holder), ' ', el('span.muted', holderDoing(row.holder))],
    'Lock or peer': row => lockName(row) || row.peer,
    'Where': row => [row.function, row.reason].filter(Boolean).join(', '),
    'Tier': row => row.tier,
    'Thread': threadName,
    'Share': row => [meter(row.ns / latency, kindClass(row.kind)), ' ', percent(row.ns / latency)],
  });
  // Light rows may together outweigh the first, as those of a lock's many holders do.
  /** @type {Map<string, number>} */
  const places = new Map();
  for (const {kind, host, ns} of rest) {
    const place = host ? `${kind} on ${host}` : kind;
    places.set(place, (places.get(place) ?? 0) + ns);
  }
  const heavy = [...places]
                    .filter(([, ns]) => ns > blame[0].ns)
                    .map(([place, ns]) => `; ${place} has ${duration(ns)} of that`);
  const others = `and ${count(rest.length)} more, ${
      duration(d3.sum(rest.map(row => row.ns)))} in all${heavy.join('')}`;
  return card('Blame', rows, rest.length > 0 && el('p.muted', others));
}

/**
 * A call that was refused or never answered has no hop, and so no row in the waterfall.
 * @param {Graph} request
 */
function troubledCalls({hops}) {
  const calls =
      hops.flatMap(hop => hop.calls.filter(call => endingChip(call)).map(call => ({hop, call})));
  return calls.length > 0 && card('Calls that did not succeed', table(calls, {
                                    'From': ({hop}) => hop.host,
                                    'To': ({call}) => call.server,
                                    'Ended': ({call}) => endingChip(call),
                                    'Operation': ({call}) => call.operation,
                                  }));
}

/**
 * The step that the address names, or else the longest, preferably of the kind that it names.
 * @param {Graph} request
 */
function firstStep({path, latency_ns: latency}) {
  const {step, kind} = currentRoute();
  if (path[Number(step) - 1]) return Number(step) - 1;
  /** @param {Step} one */
  const fits = (one) => [one, ...one.behind ?? []].some(wait => wait.kind === kind);
  return d3.scan(path.map(one => -one.ns - (fits(one) ? latency : 0))) ?? -1;
}

/**
 * The waterfall, and the details of the step that is chosen in it.
 * @param {Waterfall} waterfall
 * @param {import('./waterfall.js').Choice} choice
 */
function path(waterfall, choice) {
  const {request, choose} = waterfall;
  const {hop, step} = choice;
  const steps = request.path;
  /** @type {(text: string, step: number) => HTMLElement} */
  const move = (text, step) =>
      set(button(text, () => choose({hop: steps[step].hop, step})), {disabled: !steps[step]});
  const title = step < 0 ? 'This hop delayed nothing' :
                           `Step ${step + 1} of ${steps.length} on the critical path`;
  const details =
      el('div.details',
         el('div.bar', el('h2', title),
            step >= 0 && el('div.actions', move('← Earlier', step - 1), move('Later →', step + 1))),
         step >= 0 && [followed(steps[step]), parties(steps[step]), wake(steps[step])],
         evidence(request, request.hops[hop]));
  const kinds = [...new Set(steps.map(({kind}) => kind))];
  const note =
      'Solid bars are the critical path. Callees are placed within their calls, not by their clocks.';
  return el(
      'section.card', details, waterfall.draw(choice),
      el('div.bar', el('div.keys', kinds.map(kindLabel)), el('span.muted', note)));
}

/**
 * @param {import('./route.js').Route} route
 * @returns {import('./main.js').View}
 */
export function requestView(route) {
  const id = route.request ?? '';
  const question = `requests/${encodeURIComponent(id)}`;
  /** @type {Waterfall} */
  let waterfall;
  let choice = {hop: 0, step: -1};
  let failure = '';
  const {element, show} = slot(
      el('div.view'),
      () =>
          [heading(waterfall.request, save, failure), path(waterfall, choice),
           jobsCard(waterfall.request), troubledCalls(waterfall.request),
           blame(waterfall.request)]);

  async function save() {
    failure =
        await download(`${question}/trace`, `${id}.json`).then(() => '', error => error.message);
    show();
  }

  /** @param {import('./waterfall.js').Choice} chosen */
  function choose(chosen) {
    choice = chosen;
    // Steps may be numbered otherwise once the request is final.
    remember({step: chosen.step >= 0 && waterfall.request.final ? String(chosen.step + 1) : ''});
    show();
  }

  /** @param {AbortSignal} signal */
  async function refresh(signal) {
    /** @type {Graph} */
    const request = await ask(question, {}, signal);
    if (signal.aborted) return true;
    if (JSON.stringify(request) !== JSON.stringify(waterfall?.request)) {
      const same = JSON.stringify(request.path) === JSON.stringify(waterfall?.request.path);
      waterfall = new Waterfall(request, choose);
      const step = same ? choice.step : firstStep(request);
      choose({hop: request.path[step]?.hop ?? 0, step});
    }
    return !request.final;
  }
  return {title: 'Request', element, refresh};
}
