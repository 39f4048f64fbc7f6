-- Between Lua's values and the Redis protocol, by Redis's rules for scripts.

local kit = ...
local type, rawget, tonumber, find, sub = type, rawget, tonumber, string.find, string.sub

local MOST_DEPTH = 1000

-- `version` is that of the replies which the script gets. Its caller may speak the other.
local resp = { version = 2 }

local function decode(text, at)
  local ending = find(text, "\r\n", at, true)
  local kind, line, rest = sub(text, at, at), sub(text, at + 1, ending - 1), ending + 2
  if kind == ":" then
    return tonumber(line), rest
  elseif kind == "+" then
    return { ok = line }, rest
  elseif kind == "-" then
    return { err = line }, rest
  elseif kind == "," then
    return { double = tonumber(line) }, rest
  elseif kind == "_" then
    return nil, rest
  end
  local size = tonumber(line)
  if size < 0 then
    return false, rest
  elseif kind == "$" then
    return sub(text, rest, rest + size - 1), rest + size + 2
  end
  local items, item = {}
  for i = 1, size do
    item, rest = decode(text, rest)
    if kind == "*" then
      items[i] = item
    elseif kind == "~" then
      items[item] = true
    else
      items[item], rest = decode(text, rest)
    end
  end
  return kind == "*" and items or kind == "~" and { set = items } or { map = items }, rest
end

function resp.decode(text) return (decode(text, 1)) end

local function bulk(text) return "$" .. #text .. "\r\n" .. text .. "\r\n" end

local function oneLine(text) return (text:gsub("[\r\n]", " ")) end

local function field(subject, name, wanted)
  local value = rawget(subject, name)
  return type(value) == wanted and value
end

-- A table that stands for one value.
local function special(value, modern)
  local err, ok = field(value, "err", "string"), field(value, "ok", "string")
  if err or ok then return (err and "-" or "+") .. oneLine(err or ok) .. "\r\n" end

  local double, big = field(value, "double", "number"), field(value, "big_number", "string")
  if double or big then
    local digits = double and kit.host("text", double) or oneLine(big)
    return modern and (double and "," or "(") .. digits .. "\r\n" or bulk(digits)
  end

  local verbatim = field(value, "verbatim_string", "table")
  local format = verbatim and field(verbatim, "format", "string")
  local text = format and field(verbatim, "string", "string")
  if text and modern then return "=" .. sub(bulk(sub(format .. "   ", 1, 3) .. ":" .. text), 2) end
  return text and bulk(text)
end

local function encode(value, modern, depth)
  local kind = type(value)
  if kind == "string" then
    return bulk(value)
  elseif kind == "number" then
    return (":%d\r\n"):format(value)
  elseif kind == "boolean" and resp.version == 3 then
    return modern and (value and "#t\r\n" or "#f\r\n") or (value and ":1\r\n" or ":0\r\n")
  elseif kind ~= "table" then
    return value == true and ":1\r\n" or modern and "_\r\n" or "$-1\r\n"
  elseif depth > MOST_DEPTH then
    return "-ERR reached lua stack limit\r\n"
  end
  local whole = special(value, modern)
  if whole then return whole end

  local map = field(value, "map", "table")
  local named, parts = map or field(value, "set", "table"), {}
  if named then
    for name, item in pairs(named) do
      parts[#parts + 1] = encode(name, modern, depth + 1)
      if map then parts[#parts + 1] = encode(item, modern, depth + 1) end
    end
  else
    for i, item in ipairs(value) do parts[i] = encode(item, modern, depth + 1) end
  end
  local head = modern and named and (map and "%" .. #parts / 2 or "~" .. #parts) or "*" .. #parts
  return head .. "\r\n" .. table.concat(parts)
end

function resp.encode(value, callerVersion) return encode(value, callerVersion == 3, 1) end

return resp
