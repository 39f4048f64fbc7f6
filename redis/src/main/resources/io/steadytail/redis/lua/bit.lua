-- Operations on 32 bits, as in Redis's `bit`. Results are signed.

local kit = ...
local floor = math.floor

-- The argument's low 32 bits, unsigned. Adding this number rounds as C's library does.
local function bits(name, place, ...)
  local number = (kit.number(name, place, ...) + (2 ^ 52 + 2 ^ 51)) % 2 ^ 32
  return number == number and floor(number) or 0
end

local function signed(number) return (number + 2 ^ 31) % 2 ^ 32 - 2 ^ 31 end

local NIBBLES = { [0] = 0 }
for pair = 1, 255 do
  local a, b = floor(pair / 16), pair % 16
  NIBBLES[pair] = 2 * NIBBLES[floor(a / 2) * 16 + floor(b / 2)] + a % 2 * (b % 2)
end

local function both(a, b)
  local result, weight = 0, 1
  while a > 0 and b > 0 do
    local lowA, lowB = a % 16, b % 16
    result = result + NIBBLES[lowA * 16 + lowB] * weight
    a, b, weight = (a - lowA) / 16, (b - lowB) / 16, weight * 16
  end
  return result
end

local function left(number, by) return number * 2 ^ by % 2 ^ 32 end
local function right(number, by) return floor(number / 2 ^ by) end

local bit = {}

for name, combine in pairs({
  band = both,
  bor = function(a, b) return a + b - both(a, b) end,
  bxor = function(a, b) return a + b - 2 * both(a, b) end,
}) do
  bit[name] = function(...)
    local result = bits(name, 1, ...)
    for place = 2, select("#", ...) do result = combine(result, bits(name, place, ...)) end
    return signed(result)
  end
end

for name, shift in pairs({
  lshift = left,
  rshift = right,
  arshift = function(number, by) return right(signed(number), by) end,
  rol = function(number, by) return left(number, by) + right(number, 32 - by) end,
  ror = function(number, by) return right(number, by) + left(number, 32 - by) end,
}) do
  bit[name] = function(...) return signed(shift(bits(name, 1, ...), bits(name, 2, ...) % 32)) end
end

function bit.tobit(...) return signed(bits("tobit", 1, ...)) end

function bit.bnot(...) return signed(-1 - bits("bnot", 1, ...)) end

function bit.bswap(...)
  return kit.integerOf(kit.integerBytes(bits("bswap", 1, ...), 4):reverse(), true)
end

function bit.tohex(...)
  local number = bits("tohex", 1, ...)
  local digits = select("#", ...) < 2 and 8 or signed(bits("tohex", 2, ...))
  return (digits < 0 and "%08X" or "%08x"):format(number):sub(9 - math.min(math.abs(digits), 8))
end

return bit
