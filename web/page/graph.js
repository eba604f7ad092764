// Boxes and labelled arrows, from left to right. dagre places them.
import {el} from './dom.js';
import {tierColour} from './owners.js';

const BOX = {
  width: 148,
  height: 44
};
const LETTER_WIDTH = 6.5;
const NAME_LENGTH = 18;
const HEAD = 7;
const MOST_LABELS = 30;

/**
 * @typedef {{name: string, label: string, title: string, role?: string, href?: string}} Box
 * @typedef {{from: string, to: string, label: string, title: string, role?: string}} Arrow
 */

/** A layout takes a while, and the map should hold still, so it lasts until the shape changes. */
let last = {shape: '', layout: /** @type {any} */ (null)};

/** @type {(boxes: Box[], arrows: Arrow[], letters: number) => any} */
function layOut(boxes, arrows, letters) {
  const names = boxes.map(box => box.name).sort();
  const pairs = arrows.map(({from, to}) => [names.indexOf(from), names.indexOf(to)]).sort();
  const shape = JSON.stringify([names, pairs, letters]);
  if (shape === last.shape) return last.layout;
  const graph = new dagre.graphlib.Graph();
  graph.setGraph(
      {rankdir: 'LR', nodesep: 14, edgesep: 6, ranksep: letters ? 36 : 90, marginx: 2, marginy: 4});
  names.forEach((_, number) => graph.setNode(number, {...BOX}));
  for (const [from, to] of pairs)
    graph.setEdge(from, to, {width: letters * LETTER_WIDTH, height: letters && 30, labelpos: 'c'});
  dagre.layout(graph);
  /** @type {(name: string) => number} */
  const number = (name) => names.indexOf(name);
  const layout = {
    ...graph.graph(),
    labelled: letters > 0,
    box: (/** @type {string} */ name) => graph.node(number(name)),
    arrow: (/** @type {Arrow} */ {from, to}) => graph.edge(number(from), number(to)),
  };
  last = {shape, layout};
  return layout;
}

/** @type {(svg: any, arrow: Arrow, layout: any) => void} */
function drawArrow(svg, arrow, layout) {
  const {points} = layout.arrow(arrow);
  const [from, to] = [arrow.from, arrow.to].map(name => layout.box(name));
  const inner = points.slice(1, -1).map((/** @type {any} */ point) => [point.x, point.y]);
  // It leaves and enters each box at the side that faces its course.
  const leaves = Math.sign(inner[0][0] - from.x) || 1;
  const enters = Math.sign(inner.at(-1)[0] - to.x) || 1;
  const tip = to.x + enters * BOX.width / 2;
  const neck = tip + enters * HEAD;
  // Every other point is only room for a label.
  const bends =
      inner.filter((/** @type {any} */ _, /** @type {number} */ i) => layout.labelled || i % 2);
  const course = [[from.x + leaves * BOX.width / 2, from.y], ...bends, [neck, to.y]];
  /** @type {(source: number[], target: number[]) => string} */
  const curve = (source, target) => d3.linkHorizontal()({source, target});
  const group = svg.append('g').attr('class', `call ${arrow.role ?? ''}`);
  group.append('path').attr('d', d3.pairs(course, curve).join(''));
  group.attr('data-from', arrow.from).attr('data-to', arrow.to);
  group.append('polygon').attr('points', `${neck},${to.y - 4} ${tip},${to.y} ${neck},${to.y + 4}`);
  group.append('title').text(arrow.title);
}

/** @type {(svg: any, box: Box, layout: any) => void} */
function drawBox(svg, {name, label, title, role, href}, layout) {
  const {x, y} = layout.box(name);
  const box = svg.append('a')
                  .attr('href', href || null)
                  .attr('data-name', name)
                  .attr('class', `tier ${role ?? ''}`)
                  .attr('transform', `translate(${x - BOX.width / 2},${y - BOX.height / 2})`);
  box.append('rect').attr('width', BOX.width).attr('height', BOX.height).attr('rx', 7);
  box.append('circle').attr('cx', 13).attr('cy', 14).attr('r', 4).style('fill', tierColour(name));
  box.append('text')
      .attr('class', 'name')
      .attr('x', 23)
      .attr('y', 18)
      .text(name.length > NAME_LENGTH ? `${name.slice(0, NAME_LENGTH - 1)}…` : name);
  box.append('text').attr('x', 23).attr('y', 35).text(label);
  box.append('title').text(title);
}

/**
 * Each arrow has room for a label of so many `letters`, unless they are many.
 * @type {(boxes: Box[], arrows: Arrow[], letters: number) => HTMLElement}
 */
export function drawGraph(boxes, arrows, letters) {
  const layout = layOut(boxes, arrows, arrows.length <= MOST_LABELS ? letters : 0);
  const svg = d3.create('svg')
                  .attr('viewBox', `0 0 ${layout.width} ${layout.height}`)
                  .style('max-width', `${layout.width}px`)
                  .style('min-width', `${0.8 * layout.width}px`);
  // Those with a role are drawn over the others.
  for (const arrow of [...arrows].sort((a, b) => +!!a.role - +!!b.role))
    drawArrow(svg, arrow, layout);
  // A label stands just above its own arrow, and over any other.
  for (const arrow of layout.labelled ? arrows : []) {
    const {x, y} = layout.arrow(arrow);
    const label = svg.append('text').attr('class', `caption ${arrow.role ?? ''}`);
    label.attr('x', x).attr('y', y - 6).text(arrow.label);
  }
  for (const box of boxes) drawBox(svg, box, layout);
  return el('div.scroll.tiers', svg.node());
}

// A box under the pointer shows which arrows are its own.
addEventListener('pointermove', ({target}) => {
  const name = target instanceof Element && target.closest('.tier')?.getAttribute('data-name');
  for (const arrow of document.querySelectorAll('.tiers .call'))
    arrow.classList.toggle(
        'lit', ['data-from', 'data-to'].some(end => arrow.getAttribute(end) === name));
});
