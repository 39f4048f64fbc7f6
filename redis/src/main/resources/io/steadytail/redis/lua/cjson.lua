-- JSON, with the functions, settings and errors of Redis's `cjson`.

local kit = ...
local type, pairs, find, sub, match = type, pairs, string.find, string.sub, string.match

local null = newproxy(true)
getmetatable(null).__tostring = function() return "userdata: (nil)" end
getmetatable(null).__metatable = false

local ESCAPED = { b = "\b", f = "\f", n = "\n", r = "\r", t = "\t", ['"'] = '"', ["\\"] = "\\", ["/"] = "/" }
local ESCAPES = { ["\127"] = "\\u007f" }
for code = 0, 31 do ESCAPES[string.char(code)] = ("\\u%04x"):format(code) end
for letter, character in pairs(ESCAPED) do ESCAPES[character] = "\\" .. letter end

-- Encoding

local function refuse(value, why) error("Cannot serialise " .. type(value) .. ": " .. why, 0) end

local function quoted(text) return '"' .. text:gsub('[%z\1-\31"\\/\127]', ESCAPES) .. '"' end

local function digits(number, settings)
  if number - number ~= 0 then
    local allowed = settings.encode_invalid_numbers[1]
    if not allowed then refuse(number, "must not be NaN or Inf") end
    if allowed == "null" or number ~= number then return allowed == "null" and "null" or "nan" end
  end
  local precision = settings.encode_number_precision[1]
  return (precision == 14 and "%.14g" or "%." .. precision .. "g"):format(number)
end

-- Zero if it is to be an object.
local function arrayLength(subject, settings)
  local highest, count = 0, 0
  for key in pairs(subject) do
    if type(key) ~= "number" or key < 1 or key % 1 ~= 0 then return 0 end
    highest, count = key > highest and key or highest, count + 1
  end
  local convert, ratio, safe = unpack(settings.encode_sparse_array)
  if ratio > 0 and highest > count * ratio and highest > safe then
    return convert and 0 or refuse(subject, "excessively sparse array")
  end
  return highest
end

local function encode(value, settings, depth)
  local kind = type(value)
  if kind == "string" then
    return quoted(value)
  elseif kind == "number" then
    return digits(value, settings)
  elseif kind == "boolean" then
    return tostring(value)
  elseif value == nil or value == null then
    return "null"
  elseif kind ~= "table" then
    refuse(value, "type not supported")
  elseif depth > settings.encode_max_depth[1] then
    error("Cannot serialise, excessive nesting (" .. depth .. ")", 0)
  end
  local parts, length = {}, arrayLength(value, settings)
  if length > 0 then
    for i = 1, length do parts[i] = encode(rawget(value, i), settings, depth + 1) end
    return "[" .. table.concat(parts, ",") .. "]"
  end
  for key, item in pairs(value) do
    local name = type(key) == "string" and key or type(key) == "number" and digits(key, settings)
      or refuse(key, "table key must be a number or string")
    parts[#parts + 1] = quoted(name) .. ":" .. encode(item, settings, depth + 1)
  end
  return "{" .. table.concat(parts, ",") .. "}"
end

-- Decoding. A token is its kind, its value, its place and the place after it.

local MARKS = {
  ["{"] = "T_OBJ_BEGIN", ["}"] = "T_OBJ_END", ["["] = "T_ARR_BEGIN", ["]"] = "T_ARR_END",
  [":"] = "T_COLON", [","] = "T_COMMA", [""] = "T_END", ["\0"] = "T_END",
}

local function utf8(code)
  if code < 0x80 then return string.char(code) end
  local tail, room = "", 0x40
  while code >= room do
    tail, code, room = string.char(0x80 + code % 0x40) .. tail, math.floor(code / 0x40), room / 2
  end
  return string.char(0x100 - 2 * room + code) .. tail
end

local function codeUnit(text, at) return tonumber(match(text, "^\\u(%x%x%x%x)", at) or "", 16) end

local function unicodeEscape(text, at)
  local high, low = codeUnit(text, at), codeUnit(text, at + 6)
  if high and (high < 0xD800 or high > 0xDFFF) then
    return utf8(high), at + 6
  elseif high and high < 0xDC00 and low and low >= 0xDC00 and low <= 0xDFFF then
    return utf8(0x10000 + (high - 0xD800) * 0x400 + low - 0xDC00), at + 12
  end
end

local function stringToken(text, start)
  local at, pieces = start + 1
  while true do
    local plain, place, mark = match(text, '^([^"\\%z]*)()(.?)', at)
    if mark == '"' then
      return "T_STRING", pieces and table.concat(pieces) .. plain or plain, start, place + 1
    elseif mark ~= "\\" then
      return "unexpected end of string", nil, place
    end
    local letter = sub(text, place + 1, place + 1)
    local character
    if letter == "u" then
      character, at = unicodeEscape(text, place)
    else
      character, at = ESCAPED[letter], place + 2
    end
    if not character then
      return letter == "u" and "invalid unicode escape code" or "invalid escape code", nil, place
    end
    pieces = pieces or {}
    pieces[#pieces + 1] = plain .. character
  end
end

-- By default it takes all that C's strtod does, such as 0x10, +1 and inf.
local function numberToken(text, at, settings)
  local word = match(text, "^[-+.%w]*", at)
  local unusual = find(word, "^%+") or find(word, "^%-?0[%dxX]")
    or find(word, "^%-?[iI][nN][fF]") or find(word, "^%-?[nN][aA][nN]")
  local plain = find(word, "^[-%d]")
  if unusual and not settings.decode_invalid_numbers[1] or not (plain or unusual) then
    return plain and "invalid number" or "invalid token", nil, at
  end
  for length = #word, 1, -1 do
    local number = tonumber(sub(word, 1, length))
    if number then return "T_NUMBER", number, at, at + length end
  end
  return "invalid number", nil, at
end

local function token(text, from, settings)
  local at, first = match(text, "^[ \t\r\n]*()(.?)", from)
  if MARKS[first] then
    return MARKS[first], nil, at, at + 1
  elseif first == '"' then
    return stringToken(text, at)
  elseif first == "t" and find(text, "^true", at) then
    return "T_BOOLEAN", true, at, at + 4
  elseif first == "f" and find(text, "^false", at) then
    return "T_BOOLEAN", false, at, at + 5
  elseif first == "n" and find(text, "^null", at) then
    return "T_NULL", null, at, at + 4
  end
  return numberToken(text, at, settings)
end

local function decode(text, settings)
  local kind, value, place
  local rest = 1
  local function advance() kind, value, place, rest = token(text, rest, settings) end
  local function expect(found, what)
    if not found then
      error(("Expected %s but found %s at character %d"):format(what, kind, place), 0)
    end
  end

  local function parse(depth)
    if value ~= nil then return value end
    local isObject = kind == "T_OBJ_BEGIN"
    expect(isObject or kind == "T_ARR_BEGIN", "value")
    if depth > settings.decode_max_depth[1] then
      error(("Found too many nested data structures (%d) at character %d"):format(depth, place), 0)
    end
    local items, ending = {}, isObject and "T_OBJ_END" or "T_ARR_END"
    advance()
    if kind == ending then return items end
    for index = 1, math.huge do
      local key = index
      if isObject then
        expect(kind == "T_STRING", "object key string")
        key = value
        advance()
        expect(kind == "T_COLON", "colon")
        advance()
      end
      items[key] = parse(depth + 1)
      advance()
      if kind == ending then return items end
      expect(kind == "T_COMMA", isObject and "comma or object end" or "comma or array end")
      advance()
    end
  end

  if #text >= 2 and find(sub(text, 1, 2), "%z") then
    error("JSON parser does not support UTF-16 or UTF-32", 0)
  end
  advance()
  local result = parse(1)
  advance()
  expect(kind == "T_END", "the end")
  return result
end

-- Settings. Each function of that name changes those that it is given, and returns them all.

local DEFAULTS = {
  encode_sparse_array = { false, 2, 10 },
  encode_max_depth = { 1000 },
  decode_max_depth = { 1000 },
  encode_number_precision = { 14 },
  encode_keep_buffer = { true },
  encode_invalid_numbers = { false },
  decode_invalid_numbers = { true },
}
local SWITCHES = { [true] = true, on = true, [false] = false, off = false, null = "null" }

local function setting(name, place, ...)
  local given = select(place, ...)
  if type(DEFAULTS[name][place]) == "boolean" then
    if SWITCHES[given] == nil then
      kit.badArgument(place, name, "invalid option '" .. kit.string(name, place, ...) .. "'")
    end
    return SWITCHES[given]
  end
  local number = math.floor(kit.number(name, place, ...))
  local least, most = place > 1 and 0 or 1, name == "encode_number_precision" and 14 or 2 ^ 31 - 1
  if not (number >= least and number <= most) then
    kit.badArgument(1, name, ("expected integer between %d and %d"):format(least, most))
  end
  return number
end

-- Returns the library, and a function that puts its settings back.
local function new()
  local settings = DEFAULTS
  local cjson = { null = null, _NAME = "cjson", _VERSION = "2.1.0" }

  function cjson.new() return (new()) end

  function cjson.encode(...)
    if select("#", ...) ~= 1 then kit.badArgument(1, "encode", "expected 1 argument") end
    return encode((...), settings, 1)
  end

  function cjson.decode(...)
    if select("#", ...) ~= 1 then kit.badArgument(1, "decode", "expected 1 argument") end
    return decode(kit.string("decode", 1, ...), settings)
  end

  for name in pairs(DEFAULTS) do
    cjson[name] = function(...)
      local values = { unpack(settings[name]) }
      for place = 1, #values do
        if select(place, ...) ~= nil then values[place] = setting(name, place, ...) end
      end
      settings = settings == DEFAULTS and setmetatable({}, { __index = DEFAULTS }) or settings
      settings[name] = values
      return unpack(values)
    end
  end
  return cjson, function() settings = DEFAULTS end
end

return new()
