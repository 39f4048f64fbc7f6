-- Builds the world that scripts see, and returns the function that runs one.
--
-- Invariants: a script can reach nothing but what `globals` lists, and leaves nothing behind for
-- the next. Once `stopped` is set, no pcall lets it go on, and the host starts Lua anew.

local callHost, ballast, ballastKb, resp, redis, cjson, cmsgpack, struct, bit, random = ...

local MOST_SECONDS = 0.25
local MOST_KB = 64 * 1024
local MOST_IDLE_KB = 16 * 1024
local STEPS_PER_CHECK = 5000
local KB_PER_STEP = 2 -- As in Lua at its defaults.
local OUT_OF_MEMORY_STATUS = 3 -- As the JVM's own.
local READ_ONLY = "Attempt to modify a readonly table"
local FAILED_ALLOCATION = "not enough memory"
local NO_MEMORY = "ERR the script took over 64 MiB of memory"

local type, select, error, pcall, next, gcinfo = type, select, error, pcall, next, gcinfo
local sethook, yield = debug.sethook, coroutine.yield

-- Limits

-- The kernel's limit counts garbage, and Lua does not collect when an allocation fails. By default
-- it takes one small step for each allocation, however large, and so falls behind.
collectgarbage("setstepmul", 0) -- Each step is a whole cycle.
collectgarbage("setpause", 120)

-- The pause is a share of the heap, so a small heap would be collected after every few strings.
-- The ballast counts as part of it, but is never touched, and so takes no memory.
debug.getregistry().ballast = ballast
local function usedKb() return gcinfo() - ballastKb end

-- Lua's own clock would also count the JVM's compiler.
local function clock() return (callHost("clock", 0)) end

local stopped, deadline, run

local function stop(reason)
  stopped = stopped or reason
  error(stopped, 0)
end

local function checkMemory()
  if usedKb() > MOST_KB then
    collectgarbage()
    if usedKb() > MOST_KB then stop(NO_MEMORY) end
  end
end

local function checkLimits()
  -- Nothing would catch an error in `run` itself.
  if not deadline or debug.getinfo(2, "f").func == run then return end
  if stopped or clock() > deadline then stop("ERR the script took over 250 ms of CPU time") end
  checkMemory()
end

-- An allocation that failed inside the host would unwind through Java's frames.
local function host(...)
  checkMemory()
  return callHost(...)
end

-- The kernel's limit holds for the JVM too, which could next fail under another script.
local function exitIfOutOfMemory(problem)
  if problem == FAILED_ALLOCATION then os.exit(OUT_OF_MEMORY_STATUS) end
end

-- Passes on the results of a protected call, unless it has caught a limit.
local function unlessStopped(ok, ...)
  if not ok then exitIfOutOfMemory((...)) end
  if stopped then stop() end
  return ok, ...
end

local function newCoroutine(body)
  local thread = coroutine.create(body)
  sethook(thread, checkLimits, "", STEPS_PER_CHECK)
  return thread
end

-- What the libraries share

-- Gives a function the front of a C function. A tail call to one in Lua would erase the script's
-- own frame, and an error could not name its line. The front is a coroutine's, which an error ends.
local function builtIn(body)
  local front, serve, thread, dying
  local function renew()
    dying, thread = thread, newCoroutine(serve) -- A running coroutine must not be collected.
    callHost(front, thread)
  end
  local function answer(ok, ...)
    if ok then return yield(...) end
    exitIfOutOfMemory((...))
    renew()
    error((...), 0)
  end
  function serve(...) return serve(answer(pcall(body, ...))) end
  front = coroutine.wrap(serve)
  renew()
  return front
end

local kit = { host = host, stop = stop }

function kit.badArgument(place, name, why)
  error(("bad argument #%d to '%s' (%s)"):format(place, name, why), 0)
end

local function wrongType(wanted, name, place, ...)
  local got = place > select("#", ...) and "no value" or type((select(place, ...)))
  kit.badArgument(place, name, wanted .. " expected, got " .. got)
end

-- The argument at a place among the rest, as a number.
function kit.number(name, place, ...)
  return tonumber((select(place, ...)) or false) or wrongType("number", name, place, ...)
end

function kit.string(name, place, ...)
  local value = select(place, ...)
  if type(value) == "string" or type(value) == "number" then return value .. "" end
  wrongType("string", name, place, ...)
end

-- An integer's lowest bytes, the highest of them first.
function kit.integerBytes(number, size)
  local bytes = {}
  for i = size, 1, -1 do
    bytes[i] = number % 256
    number = math.floor(number / 256)
  end
  return string.char(unpack(bytes))
end

function kit.integerOf(bytes, signed)
  -- Each half is exact, so the sum is rounded only once.
  local high, low = signed and bytes:byte(1) > 127 and -1 or 0, 0
  local split = #bytes > 4 and #bytes - 4 or 0
  for i = 1, split do high = high * 256 + bytes:byte(i) end
  for i = split + 1, #bytes do low = low * 256 + bytes:byte(i) end
  return high * 256 ^ (#bytes - split) + low
end

-- Read-only tables. Each is empty, and stands for another.

local contents = {}

local function lock(content)
  local front = setmetatable({}, {
    __index = content,
    __newindex = function() error(READ_ONLY, 2) end,
    __metatable = debug.getmetatable("").__metatable or false,
  })
  contents[front] = content
  return front
end

-- All that `getmetatable` shows of a string, or of a locked table.
getmetatable("").__metatable = lock({})

local function library(content)
  for name, value in pairs(content) do
    if type(value) == "function" then content[name] = builtIn(value) end
  end
  return lock(content)
end

resp = resp(kit)
local resetJson
cjson, resetJson = cjson(kit)
local drawRandom, seedRandom, resetRandom = random(kit)
math.random, math.randomseed = builtIn(drawRandom), builtIn(seedRandom)

local globals = {
  _VERSION = _VERSION, assert = assert, error = error, gcinfo = usedKb, getmetatable = getmetatable,
  ipairs = ipairs, rawequal = rawequal, select = select, tonumber = tonumber, tostring = tostring,
  type = type,
  math = lock(math),
  os = lock({ clock = os.clock }),
  string = lock(string),
  table = lock(table),
  bit = library(bit(kit)),
  cjson = library(cjson),
  cmsgpack = library(cmsgpack(kit)),
  redis = library(redis(kit, resp)),
  struct = library(struct(kit)),
}
local environment = lock(globals)
globals._G, globals.server = environment, globals.redis

function globals.next(subject, key) return next(contents[subject] or subject, key) end

function globals.rawget(subject, key) return rawget(contents[subject] or subject, key) end

function globals.pairs(subject)
  if contents[subject] then return globals.next, subject, nil end
  return pairs(subject)
end

function globals.rawset(subject, ...)
  if contents[subject] then error(READ_ONLY, 0) end
  return rawset(subject, ...)
end

function globals.setmetatable(subject, ...)
  if contents[subject] then error(READ_ONLY, 0) end
  return setmetatable(subject, ...)
end

-- Lua 5.1 lets the count overflow, and then writes past its stack.
function globals.unpack(list, first, last)
  local from, to = tonumber(first) or 1, tonumber(last) or type(list) == "table" and #list or 0
  if not (to - from < 8000 and from >= -2 ^ 31 and from < 2 ^ 31 and to >= -2 ^ 31 and to < 2 ^ 31) then
    error("too many results to unpack")
  end
  return unpack(list, first, last)
end

-- A script's steps are saved up, until they pay for a whole cycle.
local steppedKb = 0

local function step(size)
  steppedKb = steppedKb + KB_PER_STEP * (1 + math.max(0, tonumber(size) or 0))
  if steppedKb < usedKb() then return false end
  steppedKb = 0
  collectgarbage()
  return true
end

-- The collector's settings would outlast the script.
function globals.collectgarbage(option, size)
  if option == "step" then return step(size) end
  if option == "count" then return collectgarbage("count") - ballastKb end
  if option == nil or option == "collect" then collectgarbage() end
  return 0
end

-- Bytecode can do anything. And Lua 5.1 may collect a chunk's name while it parses, unless that
-- very string is in use, so the name ends where C would end it.
local function compile(text, name)
  if text:byte(1) == 27 then text = " " .. text end
  local chunk, problem = loadstring(text, name:match("^%Z*"))
  if chunk then return setfenv(chunk, environment) end
  return unlessStopped(nil, problem)
end

function globals.loadstring(...)
  local text = kit.string("loadstring", 1, ...)
  return compile(text, select(2, ...) and kit.string("loadstring", 2, ...) or text)
end

function globals.load(reader, name)
  local pieces = {}
  for piece in reader do
    if piece == "" then break end
    pieces[#pieces + 1] = piece
  end
  return globals.loadstring(table.concat(pieces), name or "=(load)")
end

-- A library's front may have ended before it could renew itself.
local function restartIfAFrontMayHaveEnded(problem)
  if type(problem) == "string"
      and (problem:find("stack overflow", 1, true) or problem:find(FAILED_ALLOCATION, 1, true)) then
    callHost("restart", 0)
  end
end

local function caught(ok, ...)
  if not ok then restartIfAFrontMayHaveEnded((...)) end
  return unlessStopped(ok, ...)
end

local function withPlainError(ok, ...)
  local problem = ...
  if not ok and type(problem) == "table" and type(rawget(problem, "err")) == "string" then
    return ok, problem.err
  end
  return ok, ...
end

function globals.pcall(...) return withPlainError(caught(pcall(...))) end

-- A handler that ran for a limit's error would do so inside the hook, where no limit applies.
function globals.xpcall(body, handler)
  return caught(xpcall(body, function(problem)
    return stopped or handler((select(2, caught(false, problem))))
  end))
end

local function resume(...) return caught(coroutine.resume(...)) end

local function orRaise(ok, ...)
  if not ok then error((...), 0) end
  return ...
end

globals.coroutine = lock({
  create = newCoroutine, resume = resume, running = coroutine.running, status = coroutine.status,
  yield = yield,
  wrap = function(body)
    local thread = newCoroutine(body)
    return function(...) return orRaise(resume(thread, ...)) end
  end,
})

setmetatable(globals, {
  __index = function(_, name)
    error("Script attempted to access nonexistent global variable '" .. tostring(name) .. "'", 2)
  end,
})

-- Running a script

local function describe(problem)
  if stopped then return end
  restartIfAFrontMayHaveEnded(problem) -- Lua calls no handler for a failed allocation.
  local place
  for level = 2, 20 do
    place = debug.getinfo(level, "Sl")
    if not place or (place.currentline > 0 and place.source ~= "=sandbox") then break end
  end
  place = place or { source = "@user_script", short_src = "user_script", currentline = 1 }
  local text
  if type(problem) == "table" then
    text = type(rawget(problem, "err")) == "string" and problem.err or "ERR unknown error"
  else
    local ours = tostring(problem):match("^sandbox:%d+(:.*)")
    text = "ERR " .. (ours and place.short_src .. ":" .. place.currentline .. ours or tostring(problem))
  end
  return { err = text .. " script: on " .. place.source .. ":" .. place.currentline .. "." }
end

local compiled = {}

local function evaluate(source, names, keys, arguments, version)
  local script, problem = compiled[source]
  if not script then
    script, problem = compile((source:gsub("^#![^\n]*", "")), "@user_script")
    if not script then
      return resp.encode({ err = "ERR Error compiling script (new function): " .. problem })
    end
    compiled[source] = script
  end
  if not names then return "+OK\r\n" end

  globals.KEYS, globals.ARGV = resp.decode(names), resp.decode(arguments)
  for i = #globals.KEYS + 1, keys do globals.KEYS[i] = globals.KEYS[1] end
  if keys == 0 then globals.KEYS[1] = nil end
  steppedKb = 0
  resetRandom()
  resp.version = 2
  resetJson()
  local ok, result = unlessStopped(xpcall(script, describe))
  if not ok and type(result) ~= "table" then result = { err = "ERR " .. tostring(result) } end
  return resp.encode(result, version)
end

sethook(checkLimits, "", STEPS_PER_CHECK)

-- Returns a reply, or "!" and the limit that was passed. With only a source, it only compiles that.
function run(...)
  deadline = clock() + MOST_SECONDS
  local ok, reply = pcall(function(...)
    local reply = evaluate(...)
    deadline = nil
    return reply
  end, ...)
  deadline = nil
  if stopped or not ok then
    exitIfOutOfMemory(reply)
    return "!" .. (stopped or "ERR " .. reply)
  end

  globals.KEYS, globals.ARGV = nil, nil
  local spoilt = usedKb() > MOST_IDLE_KB
  for front in next, contents do
    spoilt = spoilt or next(front) ~= nil -- The table library heeds no metatable.
  end
  if spoilt then callHost("restart", 0) end
  return reply
end

return run
