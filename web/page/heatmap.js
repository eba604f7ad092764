// Requests by time and latency. The cells are on a canvas; axes, lines and periods are over it.
import {el, fill, styled} from './dom.js';
import {clock, counted, day, duration} from './format.js';

const HEIGHT = 280;
const DAY_MS = 86400e3;
const MARGIN = {
  top: 22,
  right: 30,
  bottom: 24,
  left: 56
};
const BOTTOM = HEIGHT - MARGIN.bottom;
const LEAST_DRAG_PX = 4;
const LEAST_NS = 1000;
const LINES = /** @type {const} */ (['p50', 'p90', 'p99']);

export const heatmapKey = () => el(
    'div.keys', LINES.map(p => el('span.key', el(`i.line.${p}`), p)),
    el('span.key', el('i.density'), 'few to many requests'), el('span.key', '▾ a program started'));

export class HeatmapChart {
  canvas = document.createElement('canvas');
  tip = el('div.tip');
  element = el('div.heatmap', this.canvas, this.tip);
  svg = d3.select(this.element).append('svg').attr('height', HEIGHT);
  marks = this.svg.append('g');
  dragged = this.svg.append('rect')
                .attr('class', 'dragged')
                .attr('y', MARGIN.top)
                .attr('height', BOTTOM - MARGIN.top);
  overlay = this.svg.append('rect')
                .attr('class', 'overlay')
                .attr('x', MARGIN.left)
                .attr('height', BOTTOM);
  x = d3.scaleLinear();
  y = d3.scaleLog().range([BOTTOM, MARGIN.top]).clamp(true);
  dragging = false;
  /** What the next drag chooses. Until that is set, a finger only scrolls the page. */
  armed = '';
  /** @type {Heatmap|null} */
  map = null;
  /** @type {Record<string, Period>} */
  periods = {};

  /** @param {(name: string, period: Period) => void} choose Takes a dragged range or baseline. */
  constructor(choose) {
    this.svg.attr('role', 'img').attr('aria-label', 'Heat map of request latency over time');
    const hatch = this.svg.append('pattern').attr('id', 'hatch').attr('width', 7).attr('height', 7);
    hatch.attr('patternUnits', 'userSpaceOnUse').attr('patternTransform', 'rotate(45)');
    hatch.append('rect').attr('width', 2).attr('height', 7);

    this.overlay.node().onpointerdown = (/** @type {PointerEvent} */ press) =>
        this.drag(press, choose);
    this.element.onpointermove = (event) => this.showTip(event);
    this.element.onpointerleave = () => fill(this.tip);
    new ResizeObserver(() => this.draw()).observe(this.element);
  }

  /** @param {string} name "range", "baseline" or none. */
  arm(name) {
    this.armed = name;
    this.element.classList.toggle('armed', name !== '');
  }

  /** @param {PointerEvent} event */
  leftOf(event) {
    return event.clientX - this.element.getBoundingClientRect().left;
  }

  /** @type {(press: PointerEvent, choose: (name: string, period: Period) => void) => void} */
  drag(press, choose) {
    if (press.button !== 0 || (press.pointerType === 'touch' && !this.armed)) return;
    const overlay = this.overlay.node();
    /** @param {PointerEvent} event */
    const ends = (event) =>
        d3.extent([press, event].map(at => this.x(this.x.invert(this.leftOf(at)))));
    this.dragging = true;
    overlay.setPointerCapture(press.pointerId);
    overlay.onpointermove = (/** @type {PointerEvent} */ event) => {
      const [left, right] = ends(event);
      this.dragged.attr('x', left).attr('width', right - left);
    };
    overlay.onpointerup = overlay.onpointercancel = (/** @type {PointerEvent} */ event) => {
      overlay.onpointermove = overlay.onpointerup = overlay.onpointercancel = null;
      this.dragging = false;
      this.dragged.attr('width', 0);
      const [left, right] = ends(event);
      if (event.type !== 'pointerup' || right - left < LEAST_DRAG_PX) return;
      choose(
          this.armed || (event.shiftKey ? 'baseline' : 'range'),
          {from_ns: this.x.invert(left), to_ns: this.x.invert(right)});
    };
  }

  /**
   * @param {Heatmap} map
   * @param {Record<string, Period>} periods Each is marked with its name.
   */
  show(map, periods) {
    if (this.dragging) return;
    this.map = map;
    this.periods = periods;
    this.draw();
  }

  draw() {
    const {map, element: {clientWidth: width}} = this;
    if (!map || width === 0) return;
    const cells = map.columns.flatMap(column => column.cells);
    const low = Math.max(d3.min(cells.map(cell => cell[0])) ?? 1e5, LEAST_NS);
    const high = Math.max(d3.max(cells.map(cell => cell[1])) ?? 1e8, 4 * low);
    this.x.domain([map.from_ns, Math.max(map.to_ns, map.from_ns + map.step_ns)]);
    this.x.range([MARGIN.left, width - MARGIN.right]).clamp(true);
    this.y.domain([low / 1.2, high * 1.3]);
    this.drawCells(map, width, d3.max(cells.map(cell => cell[2])));

    this.svg.attr('width', width);
    this.marks.selectAll('*').remove();
    this.drawAxes(width);
    for (const [name, period] of Object.entries(this.periods)) this.drawPeriod(name, period, 14);
    this.partLabels();
    this.drawPeriod('provisional', {from_ns: map.final_before_ns, to_ns: map.to_ns}, BOTTOM - 6);
    this.drawLines(map);
    for (const launch of map.started) this.drawLaunch(launch);
    this.overlay.attr('width', Math.max(width - MARGIN.left - MARGIN.right, 0));
  }

  /** @type {(map: Heatmap, width: number, most: number) => void} */
  drawCells(map, width, most) {
    const {canvas, x, y} = this;
    Object.assign(canvas, {width: width * devicePixelRatio, height: HEIGHT * devicePixelRatio});
    styled(canvas, {width: `${width}px`, height: `${HEIGHT}px`});
    const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext('2d'));
    /** @type {(value: number) => number} */
    const pixel = (value) => Math.round(value * devicePixelRatio);
    context.fillStyle = getComputedStyle(canvas).color;
    // On a log scale, so that one slow request shows beside thousands of fast ones.
    const opacity = d3.scaleLog().domain([1, Math.max(most, 2)]).range([0.16, 0.95]);
    for (const {start_ns, cells} of map.columns) {
      const [left, right] = [start_ns, start_ns + map.step_ns].map(ns => pixel(x(ns)));
      for (const [from, to, requests] of cells) {
        const [top, bottom] = [to, from].map(ns => pixel(y(Math.max(ns, 1))));
        context.globalAlpha = opacity(requests);
        context.fillRect(left, top, right - left, Math.max(bottom - top, 1));
      }
    }
  }

  /** @param {number} width */
  drawAxes(width) {
    const domain = this.x.domain().map((/** @type {number} */ ns) => ns / 1e6);
    const times = d3.axisBottom(d3.scaleUtc(domain, this.x.range())).ticks(width / 130);
    /** @param {Date} time */
    const label = time =>
        (time.getTime() % DAY_MS === 0 && +domain[1] - +domain[0] > DAY_MS / 2 ? day : clock)(
            time.getTime() * 1e6);
    times.tickFormat(label).tickSizeOuter(0);
    this.marks.append('g').attr('transform', `translate(0,${BOTTOM})`).call(times);

    const [low, high] = this.y.domain();
    const digits = high / low > 3000 ? /^1/ : high / low > 200 ? /^[13]/ : /^[125]/;
    const ticks = this.y.ticks(30).filter((/** @type {number} */ ns) => digits.test(String(ns)));
    const latencies = d3.axisLeft(this.y).tickValues(ticks).tickFormat(duration);
    latencies.tickSize(MARGIN.left + MARGIN.right - width).tickPadding(6);
    this.marks.append('g')
        .attr('class', 'grid')
        .attr('transform', `translate(${MARGIN.left},0)`)
        .call(latencies);
  }

  /** @type {(name: string, period: Period, labelY: number) => void} */
  drawPeriod(name, period, labelY) {
    const [left, right] = [period.from_ns, period.to_ns].map(this.x);
    if (right <= left) return;
    const group = this.marks.append('g').attr('class', `period ${name}`);
    group.append('rect')
        .attr('x', left)
        .attr('width', right - left)
        .attr('y', MARGIN.top)
        .attr('height', BOTTOM - MARGIN.top);
    const label = group.append('text').attr('y', labelY).text(name);
    // A baseline comes before its range, so their labels lean apart.
    const length = label.node().getComputedTextLength();
    const leaning = name === 'range' ? left : right - length - 4;
    const start = right - left > length + 8 ? (left + right - length) / 2 : leaning;
    label.attr('x', Math.min(start, this.x.range()[1] - length));
  }

  /** On a narrow chart, the earlier period's label gives way to the later one's. */
  partLabels() {
    /** @type {SVGTextElement[]} */
    const labels = this.marks.selectAll('.period text').nodes();
    const [first, second] = labels.sort((a, b) => a.getBBox().x - b.getBBox().x);
    if (!second) return;
    const {x, width} = first.getBBox();
    first.setAttribute('x', String(Math.min(x, second.getBBox().x - width - 6)));
  }

  /** @param {Launch} launch */
  drawLaunch({at_ns}) {
    this.marks.append('path')
        .attr('class', 'launch')
        .attr('d', `M${this.x(at_ns)},${BOTTOM}V${MARGIN.top + 7}l-4,-7h8l-4,7`);
  }

  /** @param {Heatmap} map */
  drawLines(map) {
    // A line breaks where there were no requests for a while.
    const longestGap = Math.max(3 * map.step_ns, (map.to_ns - map.from_ns) / 20);
    const columns = map.columns.filter(column => column.requests > 0);
    for (const name of LINES) {
      const points = columns.flatMap((column, i) => {
        const point =
            [this.x(column.start_ns + map.step_ns / 2), this.y(column[`${name}_ns`] ?? 1)];
        return i > 0 && column.start_ns - columns[i - 1].start_ns > longestGap ? [null, point] :
                                                                                 [point];
      });
      this.marks.append('path')
          .attr('class', `line ${name}`)
          .attr('d', d3.line().defined(Boolean)(points));
    }
  }

  /** @param {PointerEvent} event */
  showTip(event) {
    const left = this.leftOf(event);
    const ns = this.x.invert(left);
    const step = this.map?.step_ns ?? 0;
    const column = this.map?.columns.find(({start_ns}) => start_ns <= ns && ns < start_ns + step);
    fill(this.tip);
    if (!column?.requests || this.dragging) return;
    fill(
        this.tip, el('b', clock(column.start_ns), !column.final && ', provisional'),
        el('div', counted(column.requests * 1e9 / step, 'request'), '/s'),
        LINES.map(name => el('div', `${name} ${duration(column[`${name}_ns`] ?? 0)}`)),
        this.map?.started.filter(({at_ns}) => Math.abs(this.x(at_ns) - left) <= LEAST_DRAG_PX)
            .map(({tier, host}) => el('div', `${tier} started on ${host}`)));
    const flip = left > this.element.clientWidth / 2;
    styled(this.tip, {left: `${flip ? left - this.tip.offsetWidth - 14 : left + 14}px`});
  }
}
