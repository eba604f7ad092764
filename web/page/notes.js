// Sentences are written for the command line. Here the flags that they suggest become links.
import {link} from './dom.js';
import {during} from './format.js';
import {changed} from './route.js';

const SUGGESTION =
    /--(range|baseline|percentile|entry|endpoint|tier|host) ('[^']*'|"[^"]*"|\S*[^\s.,:;])|(\d{4}-[\d\-T:.]+Z\.\.[\d\-T:.]+Z)/g;

/** @type {(name: string, value: string) => string} */
function label(name, value) {
  const [from_ns, to_ns] = value.split('..').map(time => Date.parse(time) * 1e6);
  if (/range|baseline/.test(name) && from_ns && to_ns) return during({from_ns, to_ns});
  return name === 'percentile' ? `p${value}` : value;
}

/** @type {(sentence: string, others?: OtherRise[]) => import('./dom.js').Leaf[]} */
export function withLinks(sentence, others = []) {
  const [before, after] = sentence.split('ask without --range');
  if (before !== undefined && after !== undefined)
    return [before, link(changed({range: '', baseline: ''}), 'a', 'clear the range'), after];
  const parts = [];
  let done = 0;
  for (const {0: whole, 1: name = 'range', 2: given, 3: bare, index = 0} of sentence.matchAll(
           SUGGESTION)) {
    const value = (given ?? bare).replace(/^(['"])(.*)\1$/, '$2');
    const from = Date.parse(value.split('..')[0] ?? '') * 1e6;
    const incident = others.find(rise => rise.ended_ns && rise.from_ns === from)?.incident ?? '';
    const changes = name === 'range' ? {range: value, baseline: '', incident} : {[name]: value};
    parts.push(sentence.slice(done, index), link(changed(changes), 'a', label(name, value)));
    done = index + whole.length;
  }
  return [...parts, sentence.slice(done)];
}
