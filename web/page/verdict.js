// The answer to "why": its sentence, how far to trust it, and its causes.
import {chip, el, fact, link, meter, set} from './dom.js';
import {count, counted, duration, during, percent} from './format.js';
import {chain, kindClass} from './owners.js';
import {changed} from './route.js';

const MOST_NAMED = 3;

/** @type {(final: boolean) => HTMLElement} */
export const finalChip = (final) => final ?
    chip('good', 'Final', 'Every host has reported past this time. It will not change.') :
    chip('warn', 'Provisional', 'Some hosts may still report about this time.');

/** @type {(names: string[]) => string} */
export const someOf = (names) => names.slice(0, MOST_NAMED).join(', ') +
    (names.length > MOST_NAMED ? ` and ${count(names.length - MOST_NAMED)} more` : '');

/** @type {(why: Why, heldUp: boolean) => HTMLElement} */
function trust(why, heldUp) {
  const {lost_events: lost, waiting_for: late, range: {incomplete, requests}} = why;

  return el('div.chips', [
    finalChip(why.final),
    heldUp && late.length > 0 &&
        link(changed({view: 'fleet'}), 'a', chip('warn', `Waiting for ${someOf(late)}`)),
    requests > 0 &&
        chip(
            why.coverage < 0.95 ? 'warn' : 'plain',
            `${percent(why.coverage)} of the time explained`,
            'In the requests around this percentile. The rest is of unknown kind.'),
    lost !== null &&
        chip(lost ? 'bad' : 'plain', `${lost ? counted(lost, 'event') : 'No events'} lost`),
    incomplete > 0 &&
        chip(
            'warn', counted(incomplete, 'incomplete request'),
            'A part of these requests is missing or was still running.'),
  ]);
}

/**
 * @param {Why} why
 * @param {boolean} heldUp Results are staying provisional for longer than usual.
 */
export function verdict(why, heldUp) {
  /** @type {(name: string, side: Side) => HTMLElement} */
  const side = (name, side) => fact(
      `${name} p${why.percentile}`, side.requests ? duration(side.latency_ns) : '–',
      side.requests > 0 && [el('div', during(side)), counted(side.requests, 'request')]);
  return el(
      why.causes.length ? 'section.card.verdict.rise' : 'section.card.verdict',
      el('div', el('h1', why.verdict), trust(why, heldUp), why.note && el('p.muted', why.note)),
      el('div.sides', side('Baseline', why.baseline), side('Range', why.range)));
}

/** @param {Cause} cause */
function causeBody({kind, via, examples, open_hops, open_ns}) {
  const effects = via.map(effect => el('li', el('b', percent(effect.share)), ' ', effect.text));
  const links = examples.map(
      (request, i) => link(
          changed({request, kind}), i ? 'a.button' : 'a.button.primary',
          i ? `Example ${i + 1}` : 'Open a request that it slowed'));
  return [
    open_hops &&
        el('p.banner.warn',
           `Still going on: ${counted(open_hops, 'request')} waiting, ` +
               `the longest for ${duration(open_ns ?? 0)}.`),
    via.length > 0 &&
        el('div.via', el('small', 'Its share includes the waits that are put down to it'),
           el('ul', effects)),
    el('div.actions', links),
  ];
}

/**
 * @param {Why} why
 * @param {Map<string, boolean>} opened The user's choices, which outlast a refresh.
 */
export function causes(why, opened) {
  if (why.causes.length === 0) {
    return el(
        'p.muted', 'There is no rise beyond noise to explain. ',
        'Drag over the heat map to ask about another time.');
  }
  return why.causes.map((cause, rank) => {
    const summary =
        el('summary', el('b.share', d3.format('.0%')(cause.share)),
           meter(cause.share, kindClass(cause.kind)), el('span', cause.text),
           el('span.muted.number', `+${duration(cause.ns)}`));
    const details = el('details.cause', summary, chain(cause, 'several'), causeBody(cause));
    summary.onclick = () => opened.set(cause.text, !details.hasAttribute('open'));
    return set(details, {open: opened.get(cause.text) ?? rank === 0});
  });
}
