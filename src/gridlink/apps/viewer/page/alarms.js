// Where and when fields first held NaN or infinity.

import { placeOf } from "./choices.js";
import { $, element } from "./dom.js";
import { placeName } from "./map.js";

const MOST = 3;
let listed = "[]";

// `onShow` gets the alarm that the user wants to see.
export function showAlarms(alarms, inputs, onShow) {
  if (JSON.stringify(alarms) === listed) return;
  listed = JSON.stringify(alarms);
  const lines = alarms.slice(0, MOST).map((alarm) => {
    const input = inputs.find(({ name }) => name === alarm.input);
    const spec = input.fields.find(({ name }) => name === alarm.field);
    const place = placeOf(spec, alarm.level);
    const level = (place.member ? `, ${place.member}` : "") + (spec.levels ? `, level ${place.level}` : "");
    const when = alarm.from_start ? `in the first snapshot, ${alarm.label}` : `first at ${alarm.label}`;
    const others = alarm.cells > 1 ? ` (${alarm.cells} cells of the map)` : "";
    const button = element("button", "", "Show");
    button.onclick = () => onShow(alarm);
    const text = `${alarm.field} of ${input.title} is ${alarm.value} ${when}${level}, at ${placeName(alarm)}${others}`;
    return element("div", "row", element("span", "grow", text), button);
  });
  const rest = alarms.slice(MOST).map(({ field }) => field);
  $("alarms").replaceChildren(...lines, rest.length ? element("p", "quiet", `Also bad: ${rest.join(", ")}`) : "");
  $("alarms").hidden = !alarms.length;
}

// A mark on the slider at the first snapshot that is not before each alarm.
export function markSlider(alarms, times) {
  const steps = alarms.filter(({ time }) => time >= times[0]?.time).map((alarm) => times.findIndex(({ time }) => time >= alarm.time));
  $("marks").replaceChildren(...[...new Set(steps)].filter((step) => step >= 0).map((step) => {
    const mark = element("span", "");
    mark.style.left = `${(100 * step) / (times.length - 1 || 1)}%`;
    return mark;
  }));
}
