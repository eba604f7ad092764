<?php
// It stays in four functions. A fifth is made at run time, and is named for a customer.
namespace Shop\Billing;

class Basket {
    function discount() {
        for ($sum = $price = 0; $price < 2000000; $price++) $sum += $price * 31 % 1009;
        return $sum;
    }
}

function größe($rows) {
    return json_encode($rows);
}

function back_off() {
    usleep(20000);
}

function apply_rules() {
    check_zofia_kowalska();
}

function hang() {
    fgets(STDIN);
}

eval('function check_zofia_kowalska() { for ($i = 0; $i < 3000000; $i++); }');
$rows = array_map(fn($id) => ['id' => $id], range(1, 100000));
while (true) {
    (new Basket())->discount();
    größe($rows);
    back_off();
    apply_rules();
    [$input, $none] = [[STDIN], null];
    if (stream_select($input, $none, $none, 0)) fgets(STDIN) && hang();
}
