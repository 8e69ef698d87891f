// What the user has chosen. It outlasts a reload, and a restart of the run's viewer.

import { key } from "./viewer.js";

export const chosen = {
  input: "",
  field: "",
  level: 0,
  member: "mean", // One of `memberNames`.
  time: null, // Only the user changes it, so a look at a rarer output does not lose it.
  place: null, // Of the plotted cell.
  live: true,
  playing: false,
  cameras: {}, // For each grid whose map the user has moved.
  styles: {},
  rewinds: null, // How many the run had had when the ranges in `styles` were seen.
};

export function recall() {
  const kept = JSON.parse(sessionStorage.getItem("chosen"));
  if (kept?.key === key()) Object.assign(chosen, kept.chosen);
  const owner = key();
  onpagehide = () => sessionStorage.setItem("chosen", JSON.stringify({ key: owner, chosen }));
}

// What can be shown of a field of an ensemble, in the order in which the viewer has their levels.
export const memberNames = (spec) =>
  spec.members ? [...Array.from({ length: spec.members }, (_, n) => `member ${n}`), "mean", "spread"] : [];

// The member and its own level, for one of all the levels that the viewer has of a field.
export function placeOf(spec, plane) {
  const levels = spec.levels || 1;
  return { member: memberNames(spec)[Math.floor(plane / levels)], level: plane % levels };
}

// A field's colours, and the range that has been shown at each of its levels.
export const styleOf = (input, spec) =>
  (chosen.styles[`${input.name}.${spec.name}`] ??= { palette: "auto", low: "", high: "", fit: false, seen: {} });
