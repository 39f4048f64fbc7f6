-- Returns `math.random`, `math.randomseed`, and a function that forgets their state.
--
-- Each call of a script starts a sequence of its own, and must draw the same numbers whenever it is
-- run. The C library's generator has too few sequences for that, and so has Redis's. So it is
-- L'Ecuyer's MRG32k3a, unless the script sets a seed and so expects Redis's numbers.
-- Every product is below 2^53, and so is exact.

local kit = ...
local floor, select, type = math.floor, select, type

-- Returns a number from 0 up to 1.
local draw

local function wide()
  local M1, M2 = 4294967087, 4294944443
  local function part() return kit.host("seed", 0) end
  local a0, a1, a2, b0, b1, b2 = part(), part(), part(), part(), part(), part()
  return function()
    a0, a1, a2 = a1, a2, (1403580 * a1 - 810728 * a0) % M1
    b0, b1, b2 = b1, b2, (527612 * b2 - 1370589 * b0) % M2
    return (a2 - b2) % M1 / M1
  end
end

-- POSIX's lrand48, with its state in two halves.
local function asRedis(seed)
  local HALF, MOST = 2 ^ 24, 2 ^ 31 - 1
  local state = seed % 2 ^ 32 * 2 ^ 16 + 0x330E
  local high, low = floor(state / HALF), state % HALF
  return function()
    local sum = low * 0xECE66D + 0xB
    high, low = (high * 0xECE66D + low * 0x5DE + floor(sum / HALF)) % HALF, sum % HALF
    return (high * 2 ^ 7 + floor(low / 2 ^ 17)) % MOST / MOST
  end
end

-- An argument as C's int takes it.
local function integer(name, place, ...)
  local number = select(place, ...)
  if type(number) ~= "number" then number = kit.number(name, place, ...) end
  if not (number > -2 ^ 63 and number < 2 ^ 63) then return 0 end
  number = (number < 0 and -floor(-number) or floor(number)) % 2 ^ 32
  return number < 2 ^ 31 and number or number - 2 ^ 32
end

local function random(...)
  draw = draw or wide()
  local fraction, count = draw(), select("#", ...)
  if count == 0 then return fraction end
  if count > 2 then error("wrong number of arguments", 0) end
  local least, most = count == 1 and 1 or integer("random", 1, ...), integer("random", count, ...)
  if least > most then kit.badArgument(count, "random", "interval is empty") end
  return floor(fraction * (most - least + 1)) + least
end

return random, function(...) draw = asRedis(integer("randomseed", 1, ...)) end, function() draw = nil end
