// The chosen field on the map: fetching it, its labels and its controls.

import { markSlider, showAlarms } from "./alarms.js";
import { chosen, memberNames, placeOf, recall, styleOf } from "./choices.js";
import { PALETTES, Scale } from "./colours.js";
import { $, clamp, digitsFor, element, number, say, tone, withUnits } from "./dom.js";
import { Field } from "./field.js";
import { followKeys, followPointers } from "./gestures.js";
import { WorldMap, placeName } from "./map.js";
import { drawSeries } from "./series.js";
import { ask } from "./viewer.js";

const MOST_RINGS = 20;
const buttons = new Map(); // Of each field's spec.
let inputs = [];
let alarms = [];
let shown = null; // What is on the map. It changes together with its labels, never before them.
let pointer = null; // A point of the canvas.
let cursor = null; // The keyboard's place on the map.
let flowing = false; // Whether more snapshots are to come.
let rewinds = null; // As the viewer last told.
let latestTicket = 0;
const map = new WorldMap($("map"), () => {
  if (shown) chosen.cameras[shown.input.grid] = map.camera;
  showReading();
});

export const isPlaying = () => chosen.playing;

export function openFields(catalogue) {
  inputs = catalogue.inputs;
  for (const input of inputs) {
    const shared = inputs.some((other) => other !== input && other.source === input.source);
    input.title = shared ? `${input.source} as ${input.name}` : input.source;
    input.grid = String([input.lon, input.lat].map((edges) => [edges.length, edges[0], edges.at(-1)]));
    $("fields").append(element("h3", "", input.title), ...input.fields.map((spec) => fieldButton(input, spec)));
  }
  recall();
  connectControls();
  chooseField({});
}

export function showStatus(status) {
  const changed = JSON.stringify(alarms) !== JSON.stringify(status.alarms);
  alarms = status.alarms;
  showAlarms(alarms, inputs, showAlarm);
  if (changed && shown) draw();
  flowing = status.live;
  if (status.rewinds !== null && status.rewinds !== rewinds) {
    rewinds = status.rewinds;
    refresh();
  }
  enableControls(true);
}

export function showSilence() {
  flowing = chosen.playing = false;
  enableControls(false);
}

export function advance() {
  const { times, step } = shown ?? {};
  if (chosen.playing && step) chosen.time = (times.find(({ time }) => time > step.time) ?? times[0]).time;
  return choose({});
}

// Only those that need the viewer. The map can still be read and moved without it.
function enableControls(enabled) {
  for (const control of document.querySelectorAll("nav button, #alarms button, #clock button, #slider, #level, #member")) {
    control.disabled = !enabled;
  }
  showButtons();
}

function showButtons() {
  say("live", flowing ? "Live" : "Last");
  $("live").ariaPressed = chosen.live && flowing;
  $("play").ariaPressed = chosen.playing;
}

function selection() {
  const input = inputs.find(({ name }) => name === chosen.input) ?? inputs[0];
  const spec = input.fields.find(({ name }) => name === chosen.field) ?? input.fields[0];
  const [level, names] = [clamp(spec.levels - 1, 0, chosen.level), memberNames(spec)];
  const member = names.includes(chosen.member) ? chosen.member : "mean";
  return { input, spec, level, member, plane: Math.max(0, names.indexOf(member)) * (spec.levels || 1) + level };
}

async function choose(changes) {
  Object.assign(chosen, changes);
  showButtons();
  await refresh();
}

async function refresh() {
  const ticket = ++latestTicket;
  const { input, spec, plane: level } = selection();
  const query = { input: input.name, field: spec.name, level };
  const fetched = (path, more) => ask(path, { ...query, ...more }).catch(() => null); // The status tells of silence.
  const times = await fetched("times");
  if (!times || ticket !== latestTicket) return;
  const gap = ({ time }) => Math.abs(time - chosen.time);
  const step = chosen.live ? times.at(-1) : times.reduce((best, each) => (gap(each) < gap(best) ? each : best), times[0]);
  let { field, figures } = shown ?? {};
  const same = shown?.spec === spec && shown.level === level && shown.step?.serial === step?.serial;
  if (!same) {
    const parts = step ? await Promise.all(["field", "figures"].map((path) => fetched(path, { time: step.time }))) : [];
    if (parts.includes(null)) return;
    [field, figures] = step ? [new Field(input, spec, parts[0]), parts[1]] : [];
  }
  const cell = field && chosen.place ? field.cellAt(chosen.place) : -1;
  const series = cell < 0 ? null : await fetched("point", { cell });
  if (ticket !== latestTicket) return;
  const rewound = rewinds !== null && (chosen.rewinds ?? rewinds) !== rewinds;
  if (rewound) for (const style of Object.values(chosen.styles)) style.seen = {};
  chosen.rewinds = rewinds ?? chosen.rewinds;
  const redraw = !same || shown.cell !== cell || rewound;
  shown = { input, spec, level, times, step, field, figures, cell };
  if (chosen.live && step) chosen.time = step.time;
  showPlot(series);
  if (redraw) draw();
  showClock();
}

function draw() {
  const { input, spec, level, field, figures } = shown;
  $("title").replaceChildren(...breakable(spec.long_name || spec.name));
  const cells = `${spec.method} to ${input.lon.length - 1}×${input.lat.length - 1} cells`;
  const place = placeOf(spec, level);
  const about = [spec.long_name && spec.name, input.title, place.member, spec.levels && `level ${place.level}`, cells];
  say("subtitle", about.filter(Boolean).join(" · "));
  say("units", spec.units);
  say("notice", field ? "" : `Waiting for the first snapshot of ${input.source}`);
  $("broken").hidden = !figures?.broken;
  say("broken", `${figures?.broken} NaN or infinite`);
  const named = { "map minimum": figures?.low, [spec.extensive ? "total" : "area mean"]: figures?.mean, "map maximum": figures?.high };
  $("statistics").replaceChildren(...Object.entries(named).map(([name, value]) =>
    element("div", "", element("dt", "", name), element("dd", "", Number.isFinite(value) ? number(value, digitsFor(figures, spec.dtype)) : "–"))));
  const scale = colourScale();
  scale.drawBar();
  if (field && input.region === undefined) input.region = field.region();
  map.show(field, scale, rings(), chosen.cameras[input.grid] ?? (field && input.region && map.cameraFor(field, input.region)));
  showReading();
}

// Unless it is fitted, the range only widens, so that a colour keeps its meaning from one snapshot to the next.
function colourScale() {
  const { input, spec, level, figures } = shown;
  const style = styleOf(input, spec);
  const known = Number.isFinite(figures?.low);
  if (known) {
    const { low, high } = (!style.fit && style.seen[level]) || figures;
    style.seen[level] = { low: Math.min(low, figures.low), high: Math.max(high, figures.high) };
  }
  const limits = [style.low, style.high].map(parseFloat);
  return new Scale(style.seen[level] ?? { low: NaN, high: NaN }, style.palette, ...(limits[0] >= limits[1] ? [] : limits));
}

function rings() {
  const { input, spec, step, field, figures, cell } = shown;
  if (!field) return [];
  const own = (alarm) => alarm.input === input.name && alarm.field === spec.name;
  const lasts = ({ time, recovered }) => time <= step.time && step.time < (recovered ?? Infinity);
  const raised = alarms.filter((alarm, n) => lasts(alarm) && (own(alarm) || (n === 0 && !alarm.from_start)));
  const broken = figures.broken <= MOST_RINGS ? field.brokenCells(figures.broken).map((each) => field.centre(each)) : [];
  return [
    ...[...broken, ...raised].map((place) => ({ place, colour: tone("broken"), radius: 13 })),
    ...(cell < 0 ? [] : [{ place: field.centre(cell), colour: "white", radius: 6 }]),
    ...(cursor ? [{ place: cursor, colour: tone("accent"), radius: 9 }] : []),
  ];
}

function showClock() {
  const { times, step } = shown;
  Object.assign($("slider"), { max: Math.max(0, times.length - 1), value: times.indexOf(step), ariaValueText: step?.label ?? "" });
  say("time", step?.label ?? "");
  markSlider(alarms, times);
}

function showPlot(series) {
  $("plot").hidden = !series;
  if (!series) return;
  const { spec, field, cell, step, times } = shown;
  say("place", `${spec.name} at ${placeName(field.centre(cell))}: ${valueOf(cell)}`);
  drawSeries($("series"), series, step.time, new Map(times.map(({ time, label }) => [time, label])));
}

function valueOf(cell) {
  const { field, figures, spec } = shown;
  return field.isMissing(cell) ? "missing" : withUnits(number(field.values[cell], digitsFor(figures, spec.dtype)), spec.units);
}

// The value under the pointer, or else at the keyboard's cursor.
function showReading() {
  const point = pointer ?? (cursor && map.view && map.pointOf(cursor));
  const cell = point ? map.cellAt(point) : -1;
  const tip = $("pointer");
  tip.hidden = cell < 0;
  if (cell < 0) return;
  tip.replaceChildren(element("b", "", valueOf(cell)), element("div", "quiet", placeName(shown.field.centre(cell))));
  const beside = (at, size, room) => `${Math.max(0, at + size + 14 > room ? at - size - 14 : at + 14)}px`;
  tip.style.left = beside(point.x, tip.offsetWidth, $("map").clientWidth);
  tip.style.top = beside(point.y, tip.offsetHeight, $("map").clientHeight);
}

function moveCursor(place) {
  cursor = place;
  if (place) pointer = null;
  if (shown) draw();
  if (place) say("reading", `${valueOf(shown.field.cellAt(place))} at ${placeName(place)}`);
}

function showAlarm({ input, field, level, time, lon, lat }) {
  const { grid, fields } = inputs.find(({ name }) => name === input);
  const own = placeOf(fields.find(({ name }) => name === field), level);
  if (chosen.cameras[grid]) chosen.cameras[grid] = { ...chosen.cameras[grid], centre: [lon, lat] };
  if (shown) shown.level = null; // Draws it anew, even if it is on the map already.
  chooseField({ input, field, level: own.level, member: own.member ?? chosen.member, time, place: { lon, lat }, live: false, playing: false });
}

// A long name may be broken after each underscore.
const breakable = (name) => name.split(/(?<=_)/).flatMap((part) => [part, element("wbr", "")]);

function fieldButton(input, spec) {
  const button = element("button", "", element("span", "", ...breakable(spec.name)), element("span", "quiet", spec.units));
  Object.assign(button, { title: spec.long_name, ariaLabel: `${spec.name} ${spec.units}` });
  button.onclick = () => chooseField({ input: input.name, field: spec.name });
  buttons.set(spec, button);
  return button;
}

function chooseField(changes) {
  choose(changes);
  const { input, spec, level, member } = selection();
  for (const [other, button] of buttons) Object.assign(button, { ariaPressed: other === spec, tabIndex: other === spec ? 0 : -1 });
  const style = styleOf(input, spec);
  for (const name of ["palette", "low", "high"]) $(name).value = style[name];
  $("fit").ariaPressed = style.fit;
  const names = memberNames(spec);
  $("members").hidden = !spec.members;
  $("member").replaceChildren(...[...names.slice(-2), ...names.slice(0, -2)].map((name) => new Option(name)));
  $("member").value = member;
  $("levels").hidden = !spec.levels;
  Object.assign($("level"), { max: Math.max(0, spec.levels - 1), value: level });
  showMistakes();
}

function showMistakes() {
  const { spec, level } = selection();
  const reversed = parseFloat($("low").value) >= parseFloat($("high").value);
  const mistakes = {
    level: !$("level").validity.valid && `The levels of ${spec.name} are 0 to ${spec.levels - 1}. The map still shows level ${level}.`,
    low: reversed ? "The lower limit must be below the upper one. The colours are automatic until it is." : $("low").validity.badInput && "The lower limit is not a number.",
    high: $("high").validity.badInput && "The upper limit is not a number.",
  };
  for (const [name, mistake] of Object.entries(mistakes)) $(name).ariaInvalid = Boolean(mistake);
  say("mistakes", Object.values(mistakes).filter(Boolean).join(" "));
}

function restyle(changes) {
  const { input, spec } = selection();
  $("fit").ariaPressed = Object.assign(styleOf(input, spec), changes).fit;
  showMistakes();
  if (shown) draw();
}

// The list of fields is one stop for the tab key, and the arrows move within it.
function stepThroughFields(event) {
  const all = [...buttons.values()];
  const at = all.indexOf(event.target);
  const next = all[{ ArrowUp: at - 1, ArrowLeft: at - 1, ArrowDown: at + 1, ArrowRight: at + 1, Home: 0, End: all.length - 1 }[event.key]];
  if (!next) return;
  event.preventDefault();
  next.focus();
  next.click();
}

function connectControls() {
  const pick = (cell) => choose({ place: shown.field.centre(cell) });
  followPointers(map, (point) => {
    pointer = point;
    showReading();
  }, pick);
  followKeys(map, moveCursor, pick);
  new ResizeObserver(() => shown && draw()).observe($("stage"));
  $("fields").onkeydown = stepThroughFields;
  $("palette").append(...["auto", ...Object.keys(PALETTES)].map((name) => new Option(name)));
  for (const name of ["palette", "low", "high"]) $(name).oninput = () => restyle({ [name]: $(name).value });
  $("fit").onclick = () => {
    const fit = $("fit").ariaPressed !== "true";
    if (fit) $("low").value = $("high").value = "";
    restyle({ fit, low: $("low").value, high: $("high").value });
  };
  $("level").oninput = ({ target }) => {
    if (target.validity.valid) choose({ level: +target.value });
    showMistakes();
  };
  $("member").oninput = ({ target }) => choose({ member: target.value });
  $("slider").oninput = ({ target }) => choose({ time: shown?.times[target.value]?.time, live: false, playing: false });
  $("live").onclick = () => choose({ live: !(chosen.live && flowing), playing: false });
  $("play").onclick = () => choose({ playing: !chosen.playing, live: false });
  $("in").onclick = () => map.zoomBy(2);
  $("out").onclick = () => map.zoomBy(0.5);
  $("whole").onclick = () => map.showWhole();
  $("unpin").onclick = () => {
    $("plot").hidden = true;
    choose({ place: null });
  };
}
