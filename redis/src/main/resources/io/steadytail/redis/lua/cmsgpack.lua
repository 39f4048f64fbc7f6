-- MessagePack, with the functions and errors of Redis's `cmsgpack`.

local kit = ...
local type, char, integerBytes, integerOf = type, string.char, kit.integerBytes, kit.integerOf

-- Deeper tables become nil, which also ends a cycle.
local MOST_DEPTH = 16

local function integer(number)
  if number >= -32 and number < 128 then return char(number % 256) end
  for step = 0, 3 do
    local size = 2 ^ step
    if number < 256 ^ size and number >= -256 ^ size / 2 then
      return char((number < 0 and 0xd0 or 0xcc) + step) .. integerBytes(number, size)
    end
  end
end

-- `long` marks a length of two bytes, and the mark after it one of four.
local function head(length, short, shortRoom, long)
  if length < shortRoom then return char(short + length) end
  return length < 65536 and char(long) .. integerBytes(length, 2) or char(long + 1) .. integerBytes(length, 4)
end

local function pack(value, depth)
  local kind = type(value)
  if kind == "string" then
    return (#value >= 32 and #value < 256 and char(0xd9, #value) or head(#value, 0xa0, 32, 0xda)) .. value
  elseif kind == "boolean" then
    return value and "\195" or "\194"
  elseif kind == "number" then
    if value % 1 == 0 and value >= -2 ^ 63 and value < 2 ^ 63 then return integer(value) end
    local float = kit.host("float", value)
    return kit.host("number", float) == value and "\202" .. float or "\203" .. kit.host("double", value)
  elseif kind ~= "table" or depth == MOST_DEPTH then
    return "\192"
  end
  local parts, count, listed = {}, 0, 0
  for _ in pairs(value) do count = count + 1 end
  for i in ipairs(value) do listed = i end
  if listed == count then
    for i, item in ipairs(value) do parts[i] = pack(item, depth + 1) end
    return head(count, 0x90, 16, 0xdc) .. table.concat(parts)
  end
  for key, item in pairs(value) do parts[#parts + 1] = pack(key, depth + 1) .. pack(item, depth + 1) end
  return head(count, 0x80, 16, 0xde) .. table.concat(parts)
end

-- Returns up to so many values, their count, and the offset after them.
local function unpackSome(text, offset, most)
  local function take(length)
    if offset + length > #text then error("Missing bytes in input.", 0) end
    offset = offset + length
    return text:sub(offset - length + 1, offset)
  end
  local function unsigned(step) return integerOf(take(2 ^ step)) end

  local value
  local function items(count, named)
    local all = {}
    for i = 1, count do
      local key = i
      if named then key = value() end
      if key == nil or key ~= key then error("table index is " .. (key and "NaN" or "nil"), 0) end
      all[key] = value()
    end
    return all
  end

  function value()
    local mark = take(1):byte()
    if mark < 0x80 then return mark
    elseif mark < 0xa0 then return items(mark % 16, mark < 0x90)
    elseif mark < 0xc0 then return take(mark - 0xa0)
    elseif mark >= 0xe0 then return mark - 256
    elseif mark == 0xc0 then return nil
    elseif mark == 0xc2 or mark == 0xc3 then return mark == 0xc3
    elseif mark == 0xca or mark == 0xcb then return kit.host("number", take(mark == 0xca and 4 or 8))
    elseif mark >= 0xcc and mark <= 0xcf then return unsigned(mark - 0xcc)
    elseif mark >= 0xd0 and mark <= 0xd3 then return integerOf(take(2 ^ (mark - 0xd0)), true)
    elseif mark >= 0xd9 and mark <= 0xdb then return take(unsigned(mark - 0xd9))
    elseif mark >= 0xdc then return items(unsigned(1 + mark % 2), mark >= 0xde)
    end
    error("Bad data format in input.", 0)
  end

  local values, count = {}, 0
  while offset < #text and count < most do
    count = count + 1
    values[count] = value()
  end
  return values, count, offset
end

local function unpackAll(text)
  local values, count = unpackSome(text, 0, math.huge)
  return unpack(values, 1, count)
end

-- Returns the next offset, or -1 at the end, and then the values.
local function unpackFrom(text, offset, most)
  if offset < 0 or most < 0 then
    error(("Invalid request to unpack with offset of %d and limit of %d."):format(offset, #text), 0)
  elseif offset > #text then
    error(("Start offset %d greater than input length %d."):format(offset, #text), 0)
  elseif offset == 0 and most == 0 then
    return unpackAll(text)
  end
  local values, count, after = unpackSome(text, offset, most)
  return after == #text and -1 or after, unpack(values, 1, count)
end

local function offsetAt(name, place, ...)
  return select(place, ...) == nil and 0 or math.floor(kit.number(name, place, ...))
end

local cmsgpack = { _NAME = "cmsgpack", _VERSION = "lua-cmsgpack 0.4.0" }

function cmsgpack.pack(...)
  local parts = { ... }
  if select("#", ...) == 0 then kit.badArgument(0, "pack", "MessagePack pack needs input.") end
  for i = 1, select("#", ...) do parts[i] = pack(parts[i], 0) end
  return table.concat(parts)
end

function cmsgpack.unpack(...) return unpackAll(kit.string("unpack", 1, ...)) end

function cmsgpack.unpack_one(...)
  return unpackFrom(kit.string("unpack_one", 1, ...), offsetAt("unpack_one", 2, ...), 1)
end

function cmsgpack.unpack_limit(...)
  local name = "unpack_limit"
  return unpackFrom(kit.string(name, 1, ...), offsetAt(name, 3, ...), kit.number(name, 2, ...))
end

return cmsgpack
