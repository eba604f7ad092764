// How a request or a hop ended, where it came from, and what is in doubt about it.
import {chip} from './dom.js';
import {words} from './format.js';

/** @type {(ending: Ending) => HTMLElement|false} */
export function endingChip({failed, outcome = 'replied', code}) {
  const parts = [
    failed && 'failed', code,
    outcome !== 'replied' && words(outcome === 'unknown' ? 'no reply seen' : outcome)
  ];
  return parts.some(Boolean) && chip(failed ? 'bad' : 'warn', parts.filter(Boolean).join(', '));
}

/** @type {(doubts: string[]|undefined) => HTMLElement[]} */
export const doubtChips = (doubts = []) =>
    doubts.map(doubt => chip('warn', words(doubt), 'A reason for doubt'));

/** @type {Record<string, [string, string]>} */
const ORIGINS = {
  internal: ['Internal', 'A traced server made the call, for no known request.'],
  job: ['Job', 'A worker took it from a queue.'],
  unknown: ['Origin unknown', 'The caller may be a host that is not reporting.'],
};

/** @type {(origin: string|undefined) => HTMLElement|false} */
export const originChip = (origin = '') =>
    origin in ORIGINS && chip(origin === 'job' ? 'plain' : 'warn', ...ORIGINS[origin]);
