// It stays in five functions. Another is made at run time, and is named for a customer.
const rows = Array.from({length: 50000}, (_, id) => ({id}));
const word = new Int32Array(new SharedArrayBuffer(4));

class Basket {
  discount() {
    let price = 0;
    for (let i = 0; i < 3e6; i++) price = (price * 31 + i) % 1009;
    return price;
  }
}

function backOff(pause) {
  [0].forEach((index) => Atomics.wait(word, index, 0, pause));
}

function applyRules() {
  (0, eval)('(function check_zofia_kowalska() { for (let i = 0; i < 1e7; i++); })')();
}

setInterval(() => {
  const save = () => JSON.stringify(rows);  // A new closure each time.
  new Basket().discount();
  save();
  backOff(10);
  applyRules();
  for (const end = Date.now() + 10; Date.now() < end;);
});
