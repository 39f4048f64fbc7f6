-- The `redis` library, which is also called `server`.

local kit, resp = ...
local host, type, select = kit.host, type, select

local redis = {
  LOG_DEBUG = 0, LOG_VERBOSE = 1, LOG_NOTICE = 2, LOG_WARNING = 3,
  REPL_NONE = 0, REPL_AOF = 1, REPL_SLAVE = 2, REPL_REPLICA = 2, REPL_ALL = 3,
  REDIS_VERSION = "7.0.15", REDIS_VERSION_NUM = 0x07000f, SERVER_NAME = "steadytail",
}

local function raise(text) error({ err = "ERR " .. text }) end

local function try(...)
  local words = { ... }
  if select("#", ...) == 0 then
    return { err = "ERR Please specify at least one argument for this call" }
  end
  for i = 1, select("#", ...) do
    if type(words[i]) ~= "string" and type(words[i]) ~= "number" then
      return { err = "ERR Command arguments must be strings or integers" }
    end
  end
  local reply = host("call", resp.version, ...)
  if reply == "!" then kit.stop("the host knows why") end
  return resp.decode(reply)
end

redis.pcall = try

function redis.call(...)
  local reply = try(...)
  if type(reply) == "table" and reply.err then error(reply) end
  return reply
end

local function fromText(make)
  return function(...)
    if select("#", ...) == 1 and type((...)) == "string" then return make(...) end
    return { err = "ERR wrong number or type of arguments" }
  end
end

redis.status_reply = fromText(function(text) return { ok = text } end)

redis.error_reply = fromText(function(text)
  text = text:gsub("^%-", "")
  local code, rest = text:match("^([^ ]*) (.*)")
  return { err = (code or "ERR") .. " " .. (rest or text):match("^[\r\n]*(.-)[\r\n]*$") }
end)

function redis.sha1hex(...)
  if select("#", ...) ~= 1 then raise("wrong number of arguments") end
  local text = ...
  return host("sha1", (type(text) == "string" or type(text) == "number") and text .. "" or "")
end

function redis.setresp(...)
  if select("#", ...) ~= 1 then raise("server.setresp() requires one argument.") end
  local version = tonumber((...))
  if version ~= 2 and version ~= 3 then raise("RESP version must be 2 or 3.") end
  resp.version = version
end

-- A script runs several times, and on several nodes, so its lines would only mislead.
function redis.log(...)
  if select("#", ...) < 2 then raise("server.log() requires two arguments or more.") end
  local level = tonumber((...))
  if not level then raise("First argument must be a number (log level).") end
  if level < 0 or level > 3 then raise("Invalid log level.") end
end

function redis.replicate_commands() return true end

function redis.set_repl(...)
  if select("#", ...) ~= 1 then raise("server.set_repl() requires one argument.") end
  local flags = tonumber((...)) or 0
  if flags < 0 or flags > 3 then
    raise("Invalid replication flags. Use REPL_AOF, REPL_REPLICA, REPL_ALL or REPL_NONE.")
  end
end

function redis.acl_check_cmd(...)
  if select("#", ...) == 0 then raise("Please specify at least one argument for this call") end
  local verdict = host("allows", kit.string("acl_check_cmd", 1, ...))
  if verdict < 0 then raise("Invalid command passed to server.acl_check_cmd()") end
  return verdict == 1
end

function redis.breakpoint() return false end

function redis.debug() end

return redis
