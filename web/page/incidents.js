// The incidents in the heat map's span. Each leads to its own verdict.
import {card, chip, el, link} from './dom.js';
import {clock, rangeText} from './format.js';
import {changed} from './route.js';

const MOST_SHOWN = 20;

/** @type {(incident: Incident, live: boolean) => HTMLElement} */
function row(incident, live) {
  const {began_ns, ended_ns, entry, state, verdict} = incident;
  const href = changed({range: rangeText(incident), baseline: '', entry: entry ?? ''});
  const when = ended_ns ? `${clock(began_ns)} to ${clock(ended_ns)}` : `Since ${clock(began_ns)}`;
  return el(
      'li', link(href, 'a', when), ' ',
      chip(live && !ended_ns ? 'bad' : 'plain', `${state} at ${entry}`), ' ', verdict);
}

/** @type {(incidents: Incident[], live: boolean) => import('./dom.js').Child} */
export const incidentList = (incidents, live) => incidents.length > 0 &&
    card('Incidents',
         el('ul.incidents', incidents.slice(-MOST_SHOWN).reverse().map(each => row(each, live))),
         incidents.length > MOST_SHOWN &&
             el('p.muted', `${incidents.length - MOST_SHOWN} earlier ones are left out.`));
