-- C structures, with the formats and errors of Redis's `struct`, as on a 64-bit little-endian machine.

local kit = ...

local SIZES = { b = 1, B = 1, h = 2, H = 2, i = 4, I = 4, l = 8, L = 8, T = 8, f = 4, d = 8, x = 1, c = 1, s = 0 }

-- Calls `visit` with each field's letter, its size and the padding before it, and a function that
-- turns its bytes to or from big-endian. `visit` returns the size that the field really has.
local function eachField(name, format, offset, visit)
  local bigEndian, alignment = false, 1
  local function ordered(bytes) return bigEndian and bytes or bytes:reverse() end
  for letter, digits in format:gmatch("(.)(%d*)") do
    local number = tonumber(digits)
    if not (SIZES[letter] or letter:find("[<>! ]")) then
      kit.badArgument(1, name, "invalid format option '" .. letter .. "'")
    elseif number and not letter:find("[iIc!]") then
      kit.badArgument(1, name, "invalid format option '" .. digits:sub(1, 1) .. "'")
    elseif letter == "<" or letter == ">" then
      bigEndian = letter == ">"
    elseif letter == "!" then
      alignment = number or 8
      if math.frexp(alignment) ~= 0.5 then error("alignment " .. alignment .. " is not a power of 2", 0) end
    elseif letter ~= " " then
      local size = number or SIZES[letter]
      if letter ~= "c" and size > 32 then
        error("integral size " .. size .. " is larger than limit of 32", 0)
      end
      local padding = (size == 0 or letter == "c") and 0 or -offset % math.min(size, alignment)
      offset = offset + padding
      offset = offset + visit(letter, size, padding, ordered, offset)
    end
  end
  return offset
end

local struct = {}

function struct.pack(...)
  local values, parts, place = { ... }, {}, 1
  local function nextValue(wanted, convert)
    place = place + 1
    local value = values[place]
    return (type(value) == "string" or type(value) == "number") and convert(value)
      or kit.badArgument(place, "pack", wanted .. " expected, got " .. type(value))
  end
  eachField("pack", kit.string("pack", 1, ...), 0, function(letter, size, padding, ordered)
    local bytes
    if letter == "x" then
      bytes = "\0"
    elseif letter == "f" or letter == "d" then
      bytes = ordered(kit.host(letter == "f" and "float" or "double", nextValue("number", tonumber)))
    elseif letter == "c" or letter == "s" then
      bytes = nextValue("string", tostring)
      if #bytes < size then kit.badArgument(place + 1, "pack", "string too short") end
      bytes = letter == "s" and bytes .. "\0" or size > 0 and bytes:sub(1, size) or bytes
    else
      bytes = ordered(kit.integerBytes(math.modf(nextValue("number", tonumber)), size))
    end
    parts[#parts + 1] = ("\0"):rep(padding) .. bytes
    return #bytes
  end)
  return table.concat(parts)
end

function struct.unpack(...)
  local format, data = kit.string("unpack", 1, ...), kit.string("unpack", 2, ...)
  local start = select(3, ...) == nil and 1 or math.floor(kit.number("unpack", 3, ...))
  if start < 1 then kit.badArgument(3, "unpack", "offset must be 1 or greater") end
  local values = {}
  local ending = eachField("unpack", format, start - 1, function(letter, size, _, ordered, offset)
    if letter == "c" and size == 0 then
      size = tonumber(table.remove(values) or false) or error("format 'c0' needs a previous size", 0)
    end
    if size < 0 or offset + size > #data then kit.badArgument(2, "unpack", "data string too short") end
    local bytes = data:sub(offset + 1, offset + size)
    if letter == "s" then
      bytes = data:match("^(%Z*)%z", offset + 1) or error("unfinished string in data", 0)
      values[#values + 1], size = bytes, #bytes + 1
    elseif letter == "c" then
      values[#values + 1] = bytes
    elseif letter == "f" or letter == "d" then
      values[#values + 1] = kit.host("number", ordered(bytes))
    elseif letter ~= "x" then
      values[#values + 1] = kit.integerOf(ordered(bytes), size > 0 and letter:find("%l"))
    end
    return size
  end)
  values[#values + 1] = ending + 1
  return unpack(values)
end

function struct.size(...)
  return eachField("size", kit.string("size", 1, ...), 0, function(letter, size)
    if letter == "s" or (letter == "c" and size == 0) then
      kit.badArgument(1, "size", "option '" .. (letter == "s" and "s" or "c0") .. "' has no fixed size")
    end
    return size
  end)
end

return struct
