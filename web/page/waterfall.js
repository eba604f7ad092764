// One request's hops against time. What is on the critical path is solid, and the rest is faint.
import {button, chip, cssPercent, el, fill, set, styled} from './dom.js';
import {count, duration} from './format.js';
import {doubtChips, endingChip} from './marks.js';
import {doing, holderDoing, holderRole, kindClass, threadName, tierLabel} from './owners.js';

const MOST_ROWS = 200;

/** @typedef {{hop: number, step: number}} Choice `step` is -1 for a hop that is off the path. */

/**
 * Callers before their callees.
 * @param {Hop[]} hops
 */
function depthFirst(hops) {
  /** @type {number[][]} */
  const children = hops.map(() => []);
  hops.forEach((hop, index) => hop.parent !== null && children[hop.parent].push(index));
  /** @type {(index: number, depth: number) => {index: number, depth: number}[]} */
  const visit =
      (index,
       depth) => [{index, depth}, ...children[index].flatMap(child => visit(child, depth + 1))];
  return visit(0, 0);
}

export class Waterfall {
  limit = MOST_ROWS;

  /**
   * @param {Graph} request
   * @param {(choice: Choice) => void} choose
   */
  constructor(request, choose) {
    this.request = request;
    this.choose = choose;
    this.rows = depthFirst(request.hops);
    /**
     * The indexes of each hop's steps.
     * @type {number[][]}
     */
    this.steps = request.hops.map(() => []);
    request.path.forEach((step, index) => this.steps[step.hop].push(index));
  }

  /** @param {Choice} choice */
  draw(choice) {
    const shown = this.rows.filter(({index}, row) => row < this.limit || index === choice.hop);
    const rest = this.rows.length - shown.length;
    return el(
        'div.waterfall', this.axis(),
        shown.flatMap(
            ({index, depth}) =>
                [this.row(index, depth, choice),
                 index === choice.hop && this.holderRow(choice, depth)]),
        rest > 0 && button(`Show more of the other ${count(rest)} hops`, () => {
          this.limit *= 4;
          this.choose(choice);
        }));
  }

  /** @type {(spec: string, from: number, ns: number) => HTMLElement} */
  bar(spec, from, ns) {
    const whole = Math.max(this.request.latency_ns, 1);
    const [left, right] = [from, from + ns].map(at => Math.min(Math.max(at / whole, 0), 1));
    return styled(el(spec), {left: cssPercent(left), width: cssPercent(right - left)});
  }

  axis() {
    /** @type {number[]} */
    const ticks = d3.ticks(0, this.request.latency_ns, innerWidth < 700 ? 3 : 7);
    const labels = ticks.map(ns => fill(this.bar('span', ns, 0), ns ? duration(ns) : '0'));
    return el('div.row.axis', el('div'), el('div.track', labels), el('div'));
  }

  /** @type {(index: number, depth: number, choice: Choice) => HTMLElement} */
  row(index, depth, choice) {
    const hop = this.request.hops[index];
    const ns = hop.end_mono_ns - hop.start_mono_ns;
    const own = hop.segments.filter(segment => segment.call === null);
    const faint = own.map(
        segment =>
            set(this.bar(`i.faint.${kindClass(segment.kind)}`, segment.offset_ns, segment.ns),
                {title: `${duration(segment.ns)} ${doing(segment)}, off the critical path`}));
    const track =
        el('div.track', this.bar('i.extent', hop.offset_ns, ns), faint,
           this.steps[index].map(step => this.step(step, choice)));
    const label =
        el('div.label', tierLabel(hop.tier), el('b', hop.host),
           hop.endpoint && el('span.muted', hop.endpoint), endingChip(hop),
           el('span.muted',
              [hop.unit, ...hop.threads.map(({thread}) => thread)].filter(Boolean).join(', ')),
           hop.evidence !== 'proven' && chip('warn', hop.evidence), doubtChips(hop.doubts));
    const row = el(
        index === choice.hop ? 'div.row.chosen' : 'div.row',
        styled(label, {paddingLeft: `${14 * depth + 6}px`}), track, el('div.number', duration(ns)));
    const longest = d3.scan(this.steps[index].map(step => -this.request.path[step].ns));
    row.onclick = () => this.choose({hop: index, step: this.steps[index][longest] ?? -1});
    return row;
  }

  /** @type {(index: number, choice: Choice) => HTMLElement} */
  step(index, choice) {
    const step = this.request.path[index];
    const bar = this.bar(
        `i.step.${kindClass(step.kind)}${index === choice.step ? '.chosen' : ''}`, step.offset_ns,
        step.ns);
    bar.onclick = (event) => {
      event.stopPropagation();
      this.choose({hop: step.hop, step: index});
    };
    const away = step.host !== this.request.hops[step.hop].host && step.behind?.length ?
        ` on ${step.host}` :
        '';
    const title = `${duration(step.ns)} ${doing(step)}${away}`;
    return set(fill(bar, step.ns > this.request.latency_ns / 8 && title), {title});
  }

  /**
   * What the holder did during the chosen wait, under its waiter.
   * @type {(choice: Choice, depth: number) => HTMLElement|null}
   */
  holderRow(choice, depth) {
    const step = this.request.path[choice.step];
    if (!step?.holder) return null;
    const label =
        el('div.label', el('span.muted', `↳ ${holderRole(step).toLowerCase()}`),
           el('b', threadName(step.holder)));
    const bar = this.bar(`i.step.${kindClass(step.holder.doing)}`, step.offset_ns, step.ns);
    return el(
        'div.row.chosen.holder', styled(label, {paddingLeft: `${14 * depth + 20}px`}),
        el('div.track', fill(bar, holderDoing(step.holder))), el('div'));
  }
}
