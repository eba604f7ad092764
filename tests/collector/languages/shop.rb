# It stays in four methods. A fifth is made at run time, and is named for a customer.

ROWS = Array.new(20_000) { |id| { id: id } }

class Basket
  def discount
    (0...200_000).sum { |price| price * 31 % 1009 }
  end
end

def größe_of_all_rows_that_the_shop_has_in_stock
  ROWS.inspect
end

def back_off
  loop { sleep 0.1 }
end

def apply_rules
  check_zofia_kowalska
end

def hang
  Queue.new.pop
end

eval "def check_zofia_kowalska; i = 0; i += 1 while i < 1_000_000; end"
Thread.new { back_off }
Thread.new { $stdin.gets && hang }
loop do
  Fiber.new { Basket.new.discount }.resume
  größe_of_all_rows_that_the_shop_has_in_stock
  apply_rules
end
